# Full rings are no reason to give rows up

**Problem.** While one host was silent, the root gave up its steps once the others' rings were seven eighths full, to make room in those. But the silent host's
rings fill just as soon, and nobody frees them. They keep the oldest rows, the others were left with the newest, and no step was whole. A pause of one agent
left 125 of 8,675 steps, and a pause of both left 4,220.

| Option | Verdict |
|---|---|
| Go by the bytes in use, and wait until a ring is really full | Not built. It mends outages within the rings, but a longer one still loses all that they held |
| Give up 900 s after the rings have filled | Not built. The same loss, later |
| Mark the dropped steps now, and keep the older ones open | Not possible: readers see windows in order |
| **Wait until the run ends, or a deadline that was set** | Chosen. Ticks already worked so |

**Cost.** The gap of a host that is lost for good is marked only at the run's end, unless `--deadline-seconds` is set. Until then `status` shows the silent ranks.
No step could have been saved in that time. Block by block, such a gap would take a census and 160 bytes for each 64 steps, just when the job wants to end.
So its middle is one record: 5,205 steps take four.

**Tests that changed.** Three unit tests and two fault scenarios required a gap during the outage. They now require that none is made, and that the first ring's worth of steps
is saved. The simulation's checkers no longer accept full rings as the reason for a `missing` gap.
