# 1,024 regions

**Problem.** Real codes name 200 to 770 timers, and a process could have 256. A ring of 896 KiB holds 220 steps of 1,024 regions, which is 22 s at ten steps a second, where it must last two minutes.
A process with 40 regions was to pay nothing for the higher limit.

## The ring's memory

Timers are mostly named at their first use, after the ring is made. Only the last option was built.

| Option | Why not |
|---|---|
| 7.8 MB for every ring | Six times the memory for a process with 40 regions |
| A file with holes, which steps touch as they need | A page fault in a step, and SIGBUS where shared memory is full |
| The agent moves old pieces elsewhere in an outage | A second place that holds the only copy, and no help while the agent is out |
| **Naming a region takes the memory** | Chosen. Naming already takes a lock, and it happens once |

The file has holes for the largest table and ring. From the 129th name on, naming has the kernel write into the next pages, which fails cleanly where a write of the process's own would raise SIGBUS.
The ring takes that room at the next step at which its pieces do not wrap around, so that none has to move. If they do wrap, that is after the next block is saved. An outage that begins in between meets the shorter ring.

Memory therefore follows the regions that are named, and not those that are entered. Room in the ring, time and bytes on the wire follow those that are entered.

## A step's time

Past the first 128, a bit for each region says whether the open piece has entered it. These are medians of `bench/recorder/many_regions.c`, over three alternating runs on a busy machine.

| Named | Entered | Ring | A step, in five passes | In two passes | The same with cold caches |
|---|---|---|---|---|---|
| 40, in release 1.3 | 40 | 1.31 MB | | 0.35 to 0.49 µs | 0.8 to 1.2 µs |
| 40 | 40 | 1.32 MB | 0.37 to 0.58 µs | 0.35 to 0.43 µs | 0.9 to 1.0 µs |
| 1,024 | 40 | 7.83 MB | 0.9 to 1.4 µs | 0.7 to 1.1 µs | 1.1 to 2.1 µs |
| 700 | 700 | 5.43 MB | 7.3 to 7.7 µs | 4.4 to 5.0 µs | 5.2 to 5.5 µs |
| 1,024 | 1,024 | 7.83 MB | 11.3 to 12.1 µs | 5.2 to 7.1 µs | 6.4 to 7.4 µs |

The first version broke the promise of 10 µs. It went over the accounts twice to check their sums, once to choose the coding, once to write and once to clear. Now one pass checks them and writes the usual coding on trust.

Naming a region that takes two pages lasts about 24 µs at the 99th percentile on this virtual machine, which is more than a recording call may. So a process now [takes that memory at set-up](bugs/naming_a_late_region_takes_over_10_us.md) after all, where there is plenty.

## The tree

The run of 32,768 ranks with 700 regions at one step a second has not been made yet. One run of an eighth of that, unpaced and on a busy machine, saved its 192 steps without a gap, in 6.7 MB:
`laggard simulate --ranks 4096 --regions 700 --steps 192`.

| | Processor time | Peak memory |
|---|---|---|
| 4 aggregators | 23.6 s | 3.4 GB, and 870 MB in one |
| 64 agents | 18.5 s | 0.8 GB, and 21 MB in one |
| Rings of 192 steps | | 2.5 GB |

## What else depended on 256

- The codec weighs recent lines by a float that grows by an eighth for each region. It would have overflowed at the 753rd. Only a comment said so. It is now scaled down after 377, which no older block reaches.
- A rank's work in a window was capped at 2^61 ns by a product with the limit, and stored lists depend on that number. It stays, and a block that could pass it is halved.
- The MPI library's 256 meters, the parts under callers and format 2's sign of a folded block all used the same constant for other things.
- A sparse row ends at its last value, so regions after that would have vanished from a replay. A whole step keeps its last value even if it is zero.
