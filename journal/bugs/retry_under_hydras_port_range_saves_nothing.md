# Retry under Hydra's port range saves nothing

**Found by** An independent test of `laggard run`, by a model.

**How it showed** Where MPICH has a range of ports, a launch that fails at its start costs the next one its whole trace.
A rank of the second fills the place that the first left empty. The second trace has only gaps, and the first says that
two ranks died while rank 0 went on alone for 40 steps and finished.

**Cause** A launch was named by Hydra's control port alone, which repeats, and took in ranks however long ago its own
had ended.

**Fix** A process of an MPI joins no launch of which a process had ended before its own proxy started. Programs without
MPI are left out, since their ranks may really run one after another. See [namesakes](../launches-of-one-name.md).

**Test** `launch/retry_under_hydras_port_range_saves_nothing`, which fails without the fix.
