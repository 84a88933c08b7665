# Each launch could leave 1.4 MB a rank in shared memory until the job's end

**Found by** An independent test of `laggard run` and the libraries.

**How it showed** Twelve launches of four ranks, whose MPI calls lay in wait regions, kept all their path files.

**Cause** A path file begins in the first launch's folder, and moved to its own only when an agent saw a meter. Nothing
in the first folder was freed.

**Fix** A launch's path files are found by the processes of its rings, and freed with those. They are also gathered
before rows are kept, where a launch that never had an agent would have lost its names.

**Test** `each_launch_leaks_shared_memory.py`.
