# Figures that cannot outlive their view

## Problem

With the server paused, a click on another region put the new title over the old region's charts:
913.4 ms, "exact", for a true 56.1. On a slow link that showed at every change. The sums for steps
31-989 were those of whole columns, 5.1 s for 4.32. Both had one cause: titles came from the view, and
figures came from whatever the server had last said, about bins that only roughly matched it.

## What the page shows while it waits

| Option | For | Against | Chosen |
|---|---|---|---|
| Change nothing until every answer is in | Always consistent | A drag does not move, and one slow answer holds up the rest | No |
| Clear everything at each change | The simplest rule | The heat map blinks off throughout a drag | For a new subject |
| Keep old data, dimmed, at its own coordinates and under its own title | A drag is smooth, and nothing is false | Each list must build its title from the answer | For a new extent |

A query is therefore split in two. Its subject is the region, group, order or process, and its extent is
the steps and lanes. `Feed` hands out no answer about another subject, so no panel can forget to check.
The tooltip was the one figure outside that rule, because it was written when the pointer moved. It is
now worked out at each drawing.

The test that holds this notes the page's undimmed texts at every drawing, over a relay with an 80 ms
round trip and 20 Mbit/s, and requires each to be empty or what that view settles on.

## Bins and views

Bins still start at multiples of their size, so that a pan does not shimmer, but the first and last are
cut to the view. A view's spans keep their fractions only so that small moves of a touchpad add up.
Everything that is drawn, summed or linked is whole, which is why the deepest zoom is one cell.

The old sketch kept every region's imbalance for every step, so that any range could be summed. For a
million steps that and the lists came to over 200 MB, more than the cache, and each request made them
all again in 3 s. A sketch now keeps one total for each region, and the two blocks at the view's ends are
read afresh. With lists of only as many entries as there are ranks, a million steps of 4 ranks take
72 MB.

## A group's figures

A region that one component never enters had an imbalance time of 46.7 s in a balanced test run, since
absent is zero. The stored sums and lists are over all ranks. Where a region belongs to one group they
would do, but not for total work or a shared wait, so a group's figures always come from its decoded
tiles and say "estimated". That costs the whole decoding, so the server does it in stages.

The first staging asked the server to do a little more of whatever was not yet cached. That never ends
if the results outgrow the cache. The page now sends back how many blocks were dealt with, and the last
call does again whatever was dropped.

## A live run whose stores go away

| Option | A run that ends | A run that is killed |
|---|---|---|
| Stores linger for readers | Only if the viewer is quick enough | No |
| Turn to the trace file | Yes | No: there is none |
| Copy every block as it is saved | Misses the last ones | Yes |

The viewer uses the last two. The copy is a write-through cache of sections in an unlinked file, filled
by a thread that does not depend on a page being open.
