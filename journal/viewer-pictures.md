# Pictures of a trace that cannot be decoded in time

## Problem

The whole run is 21,600 tiles, and a tile decodes in 10 to 17 ms: about half a minute on 8 cores. The
first picture has 2 s and a pan has 300 ms. A 200 ms straggler must still be visible in it.

## What a wide view is made from

| Option | Whole run, 8 cores | Stored bytes | Chosen |
|---|---|---|---|
| Decode every tile | 30 to 45 s, scaled from 768 tiles (8.5 and 13.1 s of CPU) | None | For views of up to 2,048 tiles, and on request |
| A sketch: exact lists and stalls over the codec's coarse means | 0.8 s (5.7 s of CPU); 48 ms once cached | None | For wider views, and while tiles decode |
| A stored pyramid of maxima | Not built | From the budget, for each region | No: the next table shows that true maxima hide stragglers too |

Two thirds of a sketch's time goes into decoding the summaries' lists, and about 3% into painting. So
the server starts on the total-work sketches when it starts, before a browser asks, and a change of
region at the whole run costs as much as the first picture. Keeping all 41 series from one pass
would take about 470 MB (lists 156, means 310), so we keep them one at a time.

## "A pixel shows its worst value" is not enough

We expected that painting each cell's maximum would keep stragglers visible, as long as we knew the
maximum. It does not. At the 12-hour scale a cell is 253 ranks by 148 steps, and a rank that loses
133 ms is seldom the slowest of those: loads differ by more than that.
`experiments/viewer-stragglers` counts the planted stragglers of 100 ms or more whose cell names them,
at 32,768 ranks and 1,480 steps, for total work:

| Cells hold | `tidewater` | `hotspots` |
|---|---|---|
| Worst time, from the sketch | 4 of 163 | 4 of 163 |
| Worst time, every value decoded | 2 | 11 |
| Worst time over the step's mean, every value decoded | 14 | 16 |
| Worst time over the process's own usual, from the stall index | 159 | 159 |

About 1,300 cells hold the 163, so a few must share one. The viewer therefore has a **Stalls**
colouring, and rings the worst stalls in every colouring. The first version ringed twelve, which on a
run with sixty equal stragglers suggested that those twelve were special. It now rings all that are at
least half as bad as the worst, up to 64.

**Over mean** came from looking at measured LAMMPS timings. Whole steps there vary by far more than
processes do, and the picture was vertical stripes.

## Levels, and a first look

Means of 64 or 1,024 ranks hid any rank that was slow but never among the ten slowest, unless the user
asked for 40 s of decoding. Version 2 of the codec stores each rank's level in a block first, so a wide
view now refines to those by itself: 3.7 s for the 12-hour run on 8 cores, and 84 MiB to keep. A level
is a mean, so the exact lists and stalls still lie on top. Views that will soon have every value skip
the levels.

A million steps of 4 ranks need no tile, but with 40 regions their summaries take 1.7 s. Filling the
picture from the left would have shown a tenth of the run in the first moment. We show one block for
each column, which covers the whole run with real values, and say so under it.

The report runs in the same process. In one TBB arena it would hold the workers until it was done, so it
has an arena of lower priority. It then waited for the levels, and the answer of the 12-hour run came after 4.5 s.
A third, still lower priority for the levels would leave each strip to one thread, and a zoom would wait for that strip. So the page
asks for no levels until it has the answer, and the server starts the report before a browser asks.

An order of slowness that followed the view would reshuffle the rows at every pan, so it
is fixed to the steps that were in view when it was chosen, and the link says which.

## Refinement without state

A request for decoded cells answers with as many columns as are quick to decode, and the page asks
again from where it stopped. The server keeps no job, so there is nothing to cancel: a user who moves
on waits for one strip at most. Columns start at multiples of their width, so strips fit together and
a pan does not shimmer. The page has one request under way for each chart, and the next is always for
the latest view.

## Memory

Three times we added up the caches, forgot something else, and passed 1 GB: the decoder's grids, their size with 256 regions, and
tiles of 2,048 ranks. The grids are [gone](reader-design.md). We took that for the fix, until twelve clients at once
(`bench/queries.py`) showed what one never had. These are peak MB, from single runs on a busy machine; the first three rows had 12
workers, and the others eight.

| | Twelve hours | 256 regions | MITgcm, stretched |
|---|---|---|---|
| No grids; one analysis at a time; pictures share a room | 1,395 | 1,115 | 1,531 |
| The same with `MALLOC_ARENA_MAX=2`, not kept | 1,202 | | 1,066 |
| Large buffers mapped apart; means and levels in 16 bits; a thread for each request | 1,183 | 1,233 | 933 |
| The heaps trimmed twice a second | 996 | 1,037 | 761 |
| The caches shrink during an analysis | 721 | 829 | |

Up to half was not in use at all: each of 24 threads' heaps kept the most that it had ever held. Each thread that ever decoded also kept some 12 MB of
the decoder's, which is why a request now has a thread that ends. What is left is mostly the report's sample.

A plane of values holds only the ranks in view and 128 to each side. Whole tiles for one process over the run were 345 MB, more than the cache.

## Ticks

On real LAMMPS runs the picture grew brighter towards the end, only because the ticks had doubled. Colours are now scaled to the
longest tick in view; the figures are not. The index of stalls ringed dozens of ordinary ticks there, and on the twelve-hour run it missed the worst
episode, which only the search finds. The listed episodes are now ringed too, and in ticks nothing else is.

## The bound on total work

Only each region has a guaranteed bound, so that of total work is their sum: ±104 ms of 626 on the
reference `tidewater`. Over 2,048 ranks and 128 steps the real error had a median of 4.6 ms and a
maximum of 43 ms. The page shows the sum, rounded up, because it is the one that is certain.

## Access

The token is in the path. A cookie would give tidier addresses, but browsers send a host's cookies to
all its ports, and on a login node the next port may be another user's server.
