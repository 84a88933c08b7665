# A process that leaves by `_exit(0)` is said to have died

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** Forked workers recorded, and ended with `_exit(0)`. The run was `interrupted`, and both ranks "died outside every region".

**Cause** The finish is a handler of `exit`, which `_exit` and `quick_exit` do not run. The agent is no rank's parent, so it does not learn the status.

**Fix** The shared library notes the status of `_exit` in the ring, and the agent asks the kernel. Without either, the status is unknown. See [the rule on ends](../known-ends.md).

**Test** `tests/bugs/ends/underscore_exit_0_is_a_death.py`, `loaded_recorder_makes_exit_after_finalize_a_death.py` and `unseen_end_is_said_to_be_a_death.py`.
