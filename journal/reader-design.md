# Reading: decode on demand, keep nothing

**Problem.** A 12-hour trace is 0.5 GB on disk and 450 GB decoded. Queries get 8 cores and 1 GB of
memory: 300 ms for one window's grid and 3 s for one process over the whole run. An index would
count toward the budget.

**What we built.** Opening reads only the records' headers and manifests (40 ms for 675 blocks).
A query then reads, checks and decodes just the summaries and tiles that it touches. On `tidewater`
a summary costs about 6 ms of processor time and a tile 12 ms, so:

| Query | Decodes | Processor time | On 8 cores of a busy machine |
|---|---|---|---|
| One window's grid | 1 summary, 32 tiles | 0.7 s | 0.17 s |
| One process, whole run | 675 summaries, 675 tiles | 12 s | 1.8 to 2.3 s |
| All ten-slowest lists as JSON | 675 summaries | 4.7 s | 0.9 s |

Both targets are met with no index and no cache, so we built neither. One process is the closer
call, since it decodes 1,024 ranks to return one. In its profile, entropy decoding is over half, and
that cannot be skipped without cutting tiles smaller, which costs bytes. Reconstructing only the
wanted ranks could save about a quarter at best.

**Threads.** oneTBB, for its pipeline with a bounded number of pieces in flight: exports must come
out in order and in bounded memory. We ruled out OpenMP without building it, because job scripts
often set `OMP_NUM_THREADS=1` and a reader started there would obey.

**Lines, not tiles.** The decoder first filled a grid with the whole tile: 21 MB, so we took a limit of 12
workers for a limit of memory. With 256 regions it was 134 MB and one window needed 1.6 GB, so
workers waited for a share of a fixed room, and most cores idled. Then tiles grew to 2,048 ranks, and the viewer passed 1 GB
on the plain twelve-hour run. Each patch had guessed at the size of something that a query hardly wanted.

| Option | Largest tile (8,192 ranks, 256 regions) | Chosen |
|---|---|---|
| Grids of 32-bit values | 512 MiB, and not exact | No |
| Smaller tiles | They cost bytes in every trace | No |
| The decoder hands over each wanted line, and stops after the last | 64 kB | For the viewer, the analysis and `verify` |
| A grid of just the selected part, in a room of 256 MiB | Several passes, if all is selected | For exports and arrays, whose rows need every column at once |

Waits are stored last, and are over half of a `tidewater` tile's time, so stopping early also made work
regions quicker. These are processor seconds and peak MB on the twelve-hour trace, from one run each on a busy machine:

| | Whole tiles | Lines |
|---|---|---|
| One rank, every region | 26.3, 399 | 18.8, 145 |
| One rank, one work region | 23.4, 387 | 6.1, 74 |
| One window's grid | 0.69, 370 | 0.32, 129 |
| `stragglers` | 7.6, 837 | 5.6, 445 |

A wait still needs all the work before it, and the other ranks' waits: nothing in the stream can be skipped.

**Live runs.** A `Trace` is a value. A server or the Python package refreshes a copy and swaps it
in, so no query holds a lock or sees the columns change under it.

**Python.** ctypes over a C interface, because Debian's pybind11 does not work with NumPy 2. The
first axis of an array is windows, as in the `.npy` export. One plane for each step would be simpler
to index, but a gap may be millions of steps long and a widened window has no per-step values.
Importing pandas takes longer than most queries, so only the frames load it. The frame of all
17 million listed places first peaked at 1,315 MB, because the blocks' parts and their join existed
together; appending them in order brought it to 708 MB. Stragglers first crossed into Python as
JSON, on the guess that they are few. A 12-hour run has 230,000 episodes, which took 2.8 s, so they
cross as an array too.
