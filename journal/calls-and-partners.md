# Calls, bytes and partners

**Problem.** One `MPI_Allreduce` of 19 MB took 28% of a run of ROMS, and the report offered 3.6%. mpiP showed it at a glance, from calls and sizes.
The report also spent most of its time in searching for partners that the MPI library had seen.

## Sums since the start, and not counts

| Option | For | Against |
|---|---|---|
| A count for each site, in the rows | The road exists, and it has steps | A process has 16 counts and may have hundreds of sites. `bytes sent` alone adds 5%. Counts are rounded to 2%, and lost with their window |
| Sums since the start, beside the region table | Exact. A later message mends a lost one, and a repeated one does no harm. It goes into segments with all else that is observed of a process | No steps |

The second was taken. The agent names the sites as it names waits, so a site and its region have one name. A rank's sums are stored when it ends, and at each doubling of the run if a quarter of their share holds them.

The root adds them after a record is otherwise complete, from what the pace has left. So they cannot change the detail of that block. It adds nothing to a block that has had to give up detail, unless it is the last.

## Partners

- They are stored as distances, so on a regular grid most ranks share one entry.
- A communicator is known by its first and last member and its size, and a reader finds its members among the ranks that name it. No rank stores a list. Two that share all three figures are unknown.
- An MPI site has the union of its partners over the run. Only a program's own statements have steps, since only the program knows when a list is complete.
- A wait for sends and receives together lists the sources alone. Small sends do not wait.
- The report tries recorded partners first, and searches only if they miss the recorded waits. That is also what happens to stale ones.

## What is a finding

The shortest stay of any rank in a step is no proof of communication. Of several calls in one step, each may have another rank that comes last, so all ranks wait.
A finding therefore needs one of three things: a collective that is called once a step, calls that are all slow, or enough bytes to explain the time on a link of 0.2 GB/s.
A trace without counts of calls gets it only for a collective, from 20% of the run on, and marked as doubtful.

## What gives way

Dense polls go to MPI through a gate that serves all sites of one call. So once a gate has opened, every site of that call has only a lower bound.

## What partners gained

| Runs | Searched | Recorded |
|---|---|---|
| 64 ranks with 2.5 random neighbours each, whose stalls cost 5.28 s | "Up to 1.35 s", which is false | 5.28 s |
| The same with 6 neighbours, and 7.68 s | "Up to 1.35 s" | 7.68 s |
| 250 of the oracle's programs: ranges that hold | 284 of 304 | 285 of 304 |

With the neighbours of other ranks stated, the first two got the answer of the search. The oracle's misses are hardly about partners: its six runs that are off twofold are as many with them.
Most of those price the dealing out of periodic or moving work.

At 32,768 ranks the share is [soon used up](../docs/performance.md#calls-and-partners). A change stores the rank's whole list, and the last table has the lists again.
To store only what changed in a list was not tried.
