# The ring's third layout

**Problem.** A call touched the header, the open piece, three arrays of the regions and the recorder's own state. Each array had room for all 512 regions, so those parts
lay up to 14 KB apart. The live reader also had branches for the rings of two earlier releases, and the root could not choose without facts that no ring had.

| Change | Why |
|---|---|
| One `Account` of 24 bytes for each region, right after the header and the recorder's state | Up to 100 regions lie in the first page, however many the ring has room for. The time outside all regions comes first |
| Ticks become nanoseconds on their way into the piece | They were converted in place. A finish from a signal's handler had to undo half a conversion, and the agent had to guess at one |
| An addition is granted by an atomic exchange | See [the stop inside `laggard_add`](bugs/stopped_inside_an_add.md) |
| The lengths of steps | See [steps or ticks](steps-or-ticks.md) |
| Only this version is read | Old kept rows have [their own converter](segments.md). A program with an older static recorder must be linked again |

A tool reads the open piece itself, so the call that gives it has a new name, and a static copy's note has a new type. Neither then reaches an older copy.

## Room for what is planned

[Counts](counts.md) and [1,024 regions](many-regions.md) have come since. These two are not built, and no field waits for them.

| Feature | Where it goes |
|---|---|
| Times that arrive late | A piece with an earlier `step` and one of its 13 unused bits. The recorder's line of counters has room for how far the steps are final |
| A recorder of two pages | The data's page is there. The code's is not |

## What it costs

The exchange makes `laggard_add` dearer in a ring with ticks: 15 to 22 ns against 10 to 15, in three alternating runs on a busy machine. What the one page gains in a cold call has not been measured yet.
