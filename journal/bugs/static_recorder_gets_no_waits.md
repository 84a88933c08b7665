# With the static recorder, the MPI and Kokkos libraries recorded nothing

**Found by** An independent check of the promises.

**How it showed** A program with `liblaggard.a` had its waits saved as work. With `--mpi`, one that left the set-up to
that flag got no trace, and one that exported the recorder of 1.2 was refused. Release 1.2 traced both.

**Cause** The loader does not know a static copy's symbols, and [the fix for split
launches](static_recorder_splits_a_launch.md) made the libraries stand back from it.

**Fix** The note that each copy carries now leads to a function that finds its calls by name. Before anything else, each
library binds its own references to those. That works in stripped programs too.

An earlier release's copy is used if it is asked for and exported, with three of its calls standing in for newer ones.
Otherwise, and in a plug-in, which may be unloaded, it cannot be reached. `--mpi` and `--kokkos` then make a trace of
their own, as in 1.2, and now say so.

Nothing shows whether a program calls its static `laggard_step`, so it is taken to. Under `--mpi`, one that does not
turns to ticks after 120 s, not 3 s.

**Test** `static_recorder_gets_no_waits.py`, which failed in all five cases before, and
`test_own_regions_are_kept_and_their_waits_taken_out`.
