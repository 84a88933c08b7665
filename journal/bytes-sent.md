# Bytes sent

**Problem.** A rank that stays long in its exchanges has either a bad link or a heavy halo, and times cannot tell which. The aim was to count its bytes by default, if that added at most 5% to a trace.

## What it costs

LAMMPS ran on 4 ranks, in ticks. Two runs of it differ by 20% and more in their bytes a tick, since samples name other functions, so runs with and without the count showed nothing.
Each trace's own values were replayed both ways instead.

| Input | Trace | Of which the count | Added |
|---|---|---|---|
| `examples/slab.lammps` | 7,893 bytes | 384 | 5.1% |
| `bench/recorder/liquid.lammps` | 34,543 bytes | 1,714 | 5.2% |

A tick holds a varying number of the program's steps, so the count changes in every tick, and its exact list costs as much as a region's. So it is off by default, and `--mpi-bytes` turns it on.
No run with more ranks was measured, nor the disturbance of a whole run. Each send adds a call of `MPI_Type_size_x` and one of `laggard_count_add`.

## What is counted

| Calls | Counted | Why |
|---|---|---|
| Sends, `MPI_Put`, `MPI_Accumulate` | After MPI has accepted the call | Asking for the size of an invalid type would raise the program's error twice |
| Persistent sends | At each start, from a table by request | Many halo exchanges use them |
| Collectives | No | MPI chooses who forwards what. With `MPI_IN_PLACE` the counts may be any pointer, and that constant differs in each binary interface and in Fortran, which a library built without MPI cannot know |
