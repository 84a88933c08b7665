# A process that leaves by `_exit(0)` is said to have died

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** Forked workers recorded, and ended with `_exit(0)`. The run was `interrupted`, and both ranks "died outside every region".

**Cause** The finish is a handler of `exit`, which `_exit` and `quick_exit` do not run. The agent is no rank's parent, so it does not learn the status.

**Fix** It is open, and nothing was built. The library could define `_exit` itself, but that is also called in signal handlers and after `vfork`, and a library that comes by `dlopen` would not get it.
Only recent kernels tell a process's status to another than its parent.

**Test** `tests/bugs/ends/underscore_exit_0_is_a_death.py` and `loaded_recorder_makes_exit_after_finalize_a_death.py`, which are expected to fail.
