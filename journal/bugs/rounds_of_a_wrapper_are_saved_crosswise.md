# Rounds of a wrapper are saved crosswise

**Found by** An independent test of the fixes to launches, by a model. No release had this bug.

**How it showed** Each rank's wrapper runs a program twice. The two traces are saved crosswise, with no gap and no
warning: each has rank 0 of one round and rank 1 of the other.

**Cause** The coordinator preferred a later launch with the same command to the first that lacked the ranks.

**Fix** That preference is gone.

**Test** `launch/rounds_of_a_wrapper_are_saved_crosswise`.
