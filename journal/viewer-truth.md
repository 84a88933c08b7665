# Bounds that travel with their figures, and an axis of time

## Problem

The viewer called a window's sum over 8 steps "exact" (10.42 ms for a true 15.10), and captioned a picture
"within ±1.9 ms" while 65% of its cells were further off. Both had one cause. Whoever painted a cell chose its
label from what kind of thing was being painted (a list is exact, a tile is bounded), and the page worded its
caption from the timeline. Each new rung made another combination that nobody had thought of.

## Where the bound lives

A listing now gets its bound where the block is read: zero, a number, or infinity. Taking a mean off adds the
mean's bound. `Canvas::offer` is the only place that turns a bound into a label, and `figure()` the only one
that words it. The caption counts the cells that it stands under.

| How it reaches the page | Bytes a cell | Chosen |
|---|---|---|
| A float in each cell | 16 | No: a third more on a forwarded port, for bounds that are alike down a column |
| Eight bits of its logarithm | 12 | No: up to 19% looser, and a column could hold only 2^24 steps |
| The label in the cell, and a bound for each column | 12 | Yes |

A column's bound takes in the values that lost to the cell's worst. Leaving them out was a wrong guess: a decoded
value may lose to an exact one and yet be the true worst, which the unit test of worst values caught.

Two more claims were false, and came to light while the test of truth was being written. "Imbalance at least" holds
for a sum over whole windows, but not for one step of one, so a column now says "about". And "73.2 s ±1.1 ms" does not
hold as printed, so a printed bound takes in the rounding of its value.

## Ticks

Ticks grow from 10 ms to 1.28 s in a run, so in bins of equal steps the first ten seconds of an hour take 7% of the width.

| Option | Against |
|---|---|
| Keep equal bins, and scale only the colours (the release) | The charts still double, and the axis is not time |
| Keep equal bins, and draw them with uneven widths | Early columns fall under a pixel, and hide their stragglers |
| The server cuts bins by time | A drag cannot be drawn until it answers |
| The page cuts bins by time, from a few stretches, and sends their widths (chosen) | Among the program's own steps, a place is right only to 1/256 of the run |

The labels do not share that error, since they are read from the columns' own times. A run of steps alone has the
same code with one even stretch.

## Places

An episode led to the wrong ranks because its lanes were worked out in the order that was about to be replaced. A
move now gives an aim, a function from the order to the lanes, which is applied when the order of the new view has come.
In the same way a chosen finding is looked for again in each new report, by its ranks, kind and region, and the server
keeps the ranks of the reports that it has handed out.

The endless requests of two runs came from one feed being told two things in each drawing.

## One figure with the report

With groups, the report's table leaves idle groups out of a region's mean, and the viewer did not: 516 ms against 1 s.
Only decoding tells which groups are idle, so the page takes their number from the report, and shows both figures with
whom they are among. It also left finished ranks in its means, which the report does not.

## What the tests found

`test_view_truth.py` makes its own noisy values, so that no share of a window is near a step's time. Putting the old
fault back (a stored list is exact, however many steps it sums) fails all twelve of its cases. On the measured MITgcm and AMReX
timings, replayed under six budgets from 1 GB to 9 kB, none of 6.0 million exact or bounded cells missed its claim.

## Speed

The axis made the page's drawing a sixth slower at first: each column was copied by itself, and each place was looked up
through objects. Columns of one width are now copied together. The colour scale was sorting every cell, a tenth of the page's processor time,
and a sample of 4,096 more than pays for the axis. On the server, inlining `Canvas::offer` took a third off a pan.

A live viewer asked the cluster for its health and the root's status twice a second, with or without a page. In 20 s it made 161
connections and 461 sends. It now makes 5 and 44 with a page open, and 0 and 30 without. The price is that a hang
shows up to four seconds later, and that the copy of a killed run may lack its last two seconds.
