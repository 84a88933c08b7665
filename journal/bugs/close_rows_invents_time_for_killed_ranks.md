# Ranks that were killed in a container went on getting ticks

**Found by** an independent test of the stores and the operator's tools.

**How it showed** A run of 6 s read as one of 35 s, all of it in the open region.

**Cause** A process of another namespace was always taken for alive. The first guess was that only `close` did so, but
marking the copied rings as ended changed nothing: the live agent had gone on noting it as alive until the rows were
kept.

**Fix** The agent and the supervisor look for a container's process under its number on the host, and watch that. Rings
that are read from kept rows count as ended, wherever they ran. A process that the tracer cannot see at all, as from a
container of its own, is [known by a lock](unseen_ranks_outlive_their_kill.md).

**Test** `tests/bugs/salvage/close_rows_invents_time_for_killed_ranks.py`, and `src/salvage/seal_host_test.cc`.
