# Recording calls take over 10 µs once the program's work has emptied the caches

**Found by** measurements of the recorder, and again by an independent test of it.

**How it showed** After 20 ms of writing through 128 MB, on a busy virtual machine, the medians were 2.2 µs for a bare
`clock_gettime`, 6.3 for `laggard_end`, 12.8 for `laggard_step`, 9.7 for an MPI wrapper and 23 for one at a new site.

**Cause** Such a call touches some 25 cold pages, and at a new site it also copies up to 16 KB of stack.

**The floor** On a busy virtual machine with a Xeon (model 207), after writing through 128 MB:

| Bare operation | Median µs |
|---|---|
| One load | 0.55 |
| Loads from 8 far pages, one after another; all at once | 3.1; 0.7 |
| 24 far pages at once | 1.4 |
| Fetching 16 KB of lines; copying them | 1.6; 2.7 |
| `clock_gettime` | 1.1 to 2.3 |

Readings inside a `laggard_end` that ends a tick showed 1.4 µs before the publication begins, 2.3 for fetching its 18 KB of code, 1.3 for the clock,
0.5 for the compiler's division routine on a page of its own, and 0.8 for all the rest. A first call at a site can need all of that, the wrapper's own 13 KB
of code, a new meter and a copy of the stack.

**What was built**

| Design | Gain |
|---|---|
| The wrappers' common code lies together, and is fetched at once after long work | None by itself |
| Fetching into the second cache and not the first | None, or a loss of 0.7 µs. Not kept |
| Not fetching the code | A loss of 0.7 to 1.8 µs. Not kept |
| Compiling with `-Os`, which left 8.7 KB | A loss of 1.5 µs. `-O2` made no clear difference. Not kept |
| Fetching the pages of the kernel's clock data | None that showed. Not kept |
| Fetching all of a stack before it is copied | A loss of 1.7 µs. Not kept |
| Rare functions leave the publishing code, now 14 KB, and the division routine is fetched too | About 1 µs of `laggard_end` |
| A wrapper first asks for all its pages. A new site asks for what naming needs, and copies with `rep movsq` | See below |

These are medians of four runs each, side by side on that machine at a load of 47. MPI's own 1.4 µs are included.

| µs | Before | After |
|---|---|---|
| `laggard_end` | 6.5 to 7.0 | 6.0 to 6.5 |
| `laggard_step` | 9.6 to 10.3 | 8.8 to 9.9 |
| An MPI call | 10.7 to 11.9 | 9.5 to 11.2 |
| The first at a site, with 16 KB of stack | 17.2 to 18.8 | 14.9 to 16.3 |

**Wrong guess** We took the number of pages for the cause. The processor already overlaps much of that, and the bytes of code count as much.

**Still open** The first call at a site passes the limit in the median, and on a loaded machine others do at the 90th percentile. Fetching ahead has no more to give.
A bare prototype with one page of code and one of data took 1.3 to 2.7 µs, and 6.7 to 10.5 with a copy of 16 KB. So what is left to try is a recorder that only appends
raw readings, and leaves the clock's rate, the coding and the checksums to the agent. That needs a new layout of the ring. A stack would have to come in parts, over several visits,
since the agent may not be allowed to read the rank's memory.

Three runs each took turns on a virtual machine with an AMD EPYC. These are medians in µs, without MPI's own time.

| | Release 1.4.0 | Now |
|---|---|---|
| `laggard_end` | 5.7 to 6.9 | 4.6 to 5.5 |
| `laggard_step` | 9.0 to 10.5 | 7.4 to 8.4 |
| An MPI call | 6.5 to 7.8 | 4.7 to 6.1 |
| The first at a site, with 16 KB of stack | 12.4 to 13.6 | 9.1 to 11.6 |

On the Xeon a shallow stack saved 1.7 to 2.8 µs of that first call. A copy in parts would gain about as much, but a site that is visited once would lose its callers, so it was not built. Nor was the new layout.

**One list of places** Readings inside a call showed waits for pages that no list had: the two libraries' tables of addresses, the recorder's entry points, and the C library's way to the kernel's clock.
Set-up now lists all that a call needs (`src/recorder/library/places.h`), and the first thing in a cold call asks for it. These are medians of runs side by side on the Xeon, after three passes through 128 MB,
where every call ends a tick and every step names a meter. MPI's own 2 µs are included.

| Design, each with those above | Gain in µs: a region's end, a step, a call, a first call |
|---|---|
| One list, fetched before anything else is read. Naming calls no string function | 0 to 1.2; 1.1 to 2.4; 0.2 to 1.2; 0 to 1.2 |
| A new meter's bid is not sought elsewhere, and a site's bucket is asked for early | -0.7 to 0.5; 1.3 to 2.1; 0.9 to 1.3; 0.1 to 0.5 |
| The C library's and the loader's tables, for the clock | 0.4 to 1.2; 1.9 to 3.2; 0.5 to 1.2; -0.2 to 1.5 |
| The kernel's page of clock data too | No more. Not kept |

The later rows were measured on a busier machine than the first. We had expected 4 µs of a call, from the waits that the readings showed. But finding pages and fetching lines have floors of their own:

| Bare operation in that state | µs |
|---|---|
| One far page; 8; 32 | 0.7; 1.0; 2.2 to 3.5 |
| 32 KB of lines, by loads or by any kind of prefetch | 3.0 to 3.8 |
| Copying 16 KB | 3.6 |
| `clock_gettime` | 2.8 |

A first call touches about 50 pages and 32 KB, and copies the stack. That alone is 10 µs there. So this recorder cannot keep the limit on that machine, and the one that only appends readings is still the design to try.

Three runs each took turns on the EPYC:

| Median µs, without MPI's own time | Release 1.4.0 | Now |
|---|---|---|
| `laggard_end` | 4.7 to 7.1 | 4.5 to 6.5 |
| `laggard_step` | 8.5 to 10.0 | 8.1 to 9.4 |
| An MPI call | 6.1 to 6.8 | 5.3 to 6.1 |
| The first at a site, with 16 KB of stack | 12.3 to 15.1 | 9.6 to 11.1 |

**Later** A known site's call now takes [a short way](../habits.md), and a new site copies its stack in two instalments. The first call at a site is no faster for that.

**Cost** Each timed MPI call reads the cycle counter once more, and asks for a few more lines. An independent test, by a model, measured a warm call at 118 ns against 100 before. The LAMMPS figures of 0.92 to 1.02% include that.

**Test** `tests/bugs/call_cost/cold_calls_over_10_us.py`, which is expected to fail. `test_a_call_after_long_work_touches_little` bounds each call's pages, lines and instructions.
