# A launch on a host that is cut off for 20 s is traced twice

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** Two files had the same 30 steps, and `run` named one.

**Cause** The host writes the trace by itself, and later tells the coordinator of the launch all the same.

**Still open** The host chose that file's number alone and does not tell whether the trace is whole, so the coordinator
cannot rely on it. A second copy loses nothing.

**Test** `launch/launch_on_a_cut_host_is_traced_twice`, which is expected to fail.
