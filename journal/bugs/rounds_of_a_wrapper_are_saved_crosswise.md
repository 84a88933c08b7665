# A wrapper's rounds are saved crosswise

**Found by** an independent test of the fixes to launches, by a model.

**How it showed** Each rank's wrapper ran a program twice. Rank 0 had one more argument in the first round, and rank 1
started 2 s later. Each trace had one rank of each round, and `run` called a rank overloaded. Release 1.4.0 is right.

**Cause** `Coordinator::owner_for` prefers a launch with the same command to the first, even against a host's own order.

**Fix** It is not mended yet.

**Test** `tests/bugs/launch/rounds_of_a_wrapper_are_saved_crosswise.py`, which is expected to fail.
