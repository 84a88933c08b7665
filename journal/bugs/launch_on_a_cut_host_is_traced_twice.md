# A launch on a host that is cut off for 20 s is traced twice

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** Two files had the same 30 steps, and `run` named one.

**Cause** The host writes the trace by itself, and later tells the coordinator of the launch all the same.

**Fix** The host tells the coordinator of a trace that it has verified, and that becomes the launch's outcome. Long-lived
stores still get the run, but no second file is written. A cut that heals while the host is writing still gives two equal files.

**Test** `launch/launch_on_a_cut_host_is_traced_twice`.
