# A usual MPI call is booked by habit

**Problem.** The wrappers took 0.22 to 0.25% of LAMMPS, which makes 12.5 calls in a step of 3 ms. That is 550 ns a call, where a warm one takes 100. The rest is misses, since the step's work empties the caches.
The target was 0.08%, or about a dozen misses in a row for a whole step. The wrappers also came to count each site's calls, bytes and partners, which has tables of its own.

**Decision.** A call that repeats an earlier pair of work and call takes a short way. Its habit has the return addresses, both meters and both regions in one place, and lists the other lines that it touches.
The first call after long work asks at once for the habits that followed it last time, and then for their lines. All habits are forgotten when a site or a meter is added.

These are shares of `perf`'s samples, with four ranks on a virtual machine whose other cores were overloaded. Each is one run, and the load changed between them. So they show where the time went, and no gain.

| Design, each with those above | Share |
|---|---|
| Before | 0.28% |
| A habit of 32 bytes that points into the old tables | 0.25% |
| All of a habit in one place, fetched by forecast | 0.23% |
| One body for all waits, and now with the counts of calls, bytes and partners | 0.24% |
| A place's partners in one line, and the latest habit first | 0.26% |

| Other change | What came |
|---|---|
| One body for all waits | The library's code fell from 3.3 to 0.6 MB, and its build from two minutes to half a minute |
| Habits after a step, and before the agent's first look | A cold call at a known site touches 39 pages and 286 lines. It was 36 and 313 before the counts, and 48 and 378 with them |
| `-Os` for the common code | The sections fell from 25 to 15 KB, but a call touched 399 lines for 387, since small functions were no longer inlined and lay elsewhere. Not kept |

**Wrong guess.** We expected the short way's few instructions to be the gain, and the processor to overlap its misses with MPI's own work. It did not: the profile had a stall at each dependent load, of 100 to 200 ns each.

## A new site's stack in instalments

A first call that finds the caches cold copies 2 KB, and the site's next call copies all 16. Joining parts from several calls could mix two paths, so the second copy is whole.
A site that is called only once, after long work, has only the callers in those 2 KB.

At first every new site did so. But two paths that take turns, with one instruction and depth, were then never told apart: each new site got its whole copy from the other path's call. A site with such a twin now copies all at once.
`deep_stack_after_long_work_loses_its_callers.py` found that.

## Figures

The old and the new code took turns three times on a virtual machine with 32 AMD EPYC cores. Its host was busy in two of the new code's runs, and in one of the old. The new code also counts calls, bytes and partners, and has the recorder's [own gain](cold-calls.md).

| | Before | After |
|---|---|---|
| The wrappers' share of LAMMPS on 32 cores | 0.257, 0.243, 0.259% | 0.211, 0.187, 0.219% |
| A warm call on one path | 127, 104, 162 ns | 70, 70, 115 ns |
| On 8 paths at random, which is more than a site has habits | 161, 149, 214 ns | 178, 157, 215 ns |
| A cold call at a known site, median, without MPI's own time | 6.7, 7.4, 7.7 µs | 4.1, 6.7, 7.7 µs |
| Its 99th percentile | 12 to 14 µs | 12 to 14 µs |
| A cold call at a new site, median | 10.7, 12.8, 11.7 µs | 11.3, 14.4, 15.8 µs |
| Its 99th percentile | 19 to 24 µs | 24 to 25 µs |

In the two busy runs LAMMPS itself took a quarter to a half longer, which flatters the share. So the quiet run's 0.21% is the fair figure.

**Both targets are missed.** The share is far from 0.08%, and the first call at a site got slower: the counts and the larger long way cost more than the instalment saves. We did not time the instalment by itself.
A cold call also ends a tick, which alone took 4.6 to 7.2 µs in the median, so 6 µs at the 99th percentile needs a cheaper tick first. For the share, the habit's own lines, the forecast and the recorder's two bookings took half of the samples.
The design that is left is to append raw readings to one log, and leave all books to the agent. A bare prototype of that cost 0.03%.
