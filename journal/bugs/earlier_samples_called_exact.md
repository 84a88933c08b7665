# Readers called the sampled times in traces of releases 1.1 and 1.2 exact

**Found by** the [fix for new traces](sampled_times_called_exact.md), which left these out.

**How it showed** `error_ns` was 0 for LAMMPS's functions in the golden traces.

**Cause** Those releases marked nothing.

**Fix** A block that has `other work` and MPI calls, and no mark of a later release, is taken for such a run. Each work region's
error is then all of the rank's work, since nothing bounds it better. `diff` therefore doubts each function's change. A program's
own regions in such a run cannot be told apart, and are called estimates too.

**Test** `test_an_earlier_releases_sampled_times_are_not_called_exact`.
