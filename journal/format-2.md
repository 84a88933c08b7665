# What format 2 stores, and how small

**Problem.** Clock windows, groups, step lengths, a tree of regions and the scheduler's counts all
needed a place in the manifests, and the number that matters most is bytes a step.

## Times

Version 1 stored when each step ended, in milliseconds, by the calendar of whichever host was furthest
ahead. That says nothing about a step of 100 µs, nothing about the first step, and jumps when a host's
clock is set or its ranks finish. In version 2 a step still ends when its last rank does, but each rank
counts from its own start, and the step's length is kept between the shortest and the longest that a
rank measured. The calendar only bridges gaps.

**Wrong guess.** The first version took the mean of the ranks' lengths, so that their regions would add
up to it. Ranks that never wait for each other showed the flaw: a run of 1.83 s with one slow rank
read as 1.23 s.

Lengths are stored as differences in microseconds, and a list may stop once its entries repeat. A
block of ticks, or of consecutive labels, takes two or three entries instead of 64.

## The table of regions

Call paths give up to 256 long names, and every block repeats them. Storing the table only when it
changes would make one damaged manifest cost every later block. Repeating it whenever that costs under
1% bounds the damage, but saves nothing in a large run, where it is always under 1%. Each block keeps
its own table, through zstd when that is smaller.

Past 256 regions, version 1 gave up the block. Now the smallest fold. "Smallest" is by the most that
any one rank spent, not by the sum: at 32,768 ranks, output on rank 0 is nothing in the sum and holds
up everyone. A census lists at most 1,024 names, and later ones always fold. Otherwise a run in which
each rank has names of its own would give readers a new set of columns in every block.

## A disputed kind

The first plan made any region that one rank called work into work. That keeps the overload of a rank
that wrongly calls its work a wait. But one rank that wrongly calls a barrier work would then make
everyone's waiting into work, and the run would look balanced. The majority decides.

## Interference

A number for each rank and step would cost as much as a region. Only intervals are kept, at most 16 a
block, with like intervals of different ranks joined. They are ranked by one rank's loss and not by the
sum over ranks, since one stopped rank holds up all.

**Wrong guess.** The census first used a Protocol Buffers map. Its order differs from one process to
the next, and the simulation's check that a seed replays exactly caught that at once.

## Steps inside a widened window

They used to read as an even share. Each step's sum and ten slowest are stored, so the listed values
can be exact and the rest shared out by the sums. The RMS error of single steps on the MITgcm run of
357 ranks, as a share of each step's maximum:

| Steps a window | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| Even shares | 4.11% | 5.14% | 5.46% | 5.61% |
| By the sums and lists | 1.01% | 1.25% | 1.42% | 1.53% |
