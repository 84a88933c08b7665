# Until the agent's first look, paths with one instruction and depth are one

**Found by** `test_paths_with_one_instruction_and_depth_are_kept_apart`, which failed once on a busy machine.

**How it showed** With the tracer paused for the whole of a short run, 1.5 s in each of two functions were 3.0 s in `main`. That
would fail the test. Its own failure left no trace to compare.

**Cause** A process tells such paths apart by their return addresses, and only the agent can unwind a stack to find those. The
test's program lasts two seconds.

**Still open** The time stays with the function that enclosed it, with its error, so nothing false is said. Unwinding in the
process would break the 10 µs. The test's program now waits for the agent's first look, and its checks are unchanged.

**Test** `tests/bugs/function_names/paths_merge_before_the_first_look.py`, which
checks that the time stays with their caller, and that neither gets the other's. `late_agent_saves_functions_as_their_caller.py` asks for both names, and is expected to fail.
