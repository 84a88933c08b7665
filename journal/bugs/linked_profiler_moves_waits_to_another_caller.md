# Behind a linked profiler, all waits of one call went to one caller

**Found by** an independent test of the MPI library.

**How it showed** 1.6 s of waiting in `halo` were `MPI_Barrier in dot`. A stripped library's helper that calls MPI for two public functions did the same.

**Cause** Calls from one instruction shared a meter. But where that instruction's function is passed over, its paths have different names.

**Fix** When the agent unwinds such a path, it tells the process whose meter to share, in an entry after the path's return addresses that earlier
libraries never read. A call reads that one more word, beside those that it
has just compared.

Waits before that look still went to the instruction's first path, which with a late agent was all 1.5 s. They now get the call's plain name, with no caller.
`late_agent_moves_a_profilers_waits_to_another_caller.py` shows that.

**Test** `tests/bugs/function_names/linked_profiler_moves_waits_to_another_caller.py`, which failed before.
