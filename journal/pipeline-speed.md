# Where a fast run's time goes

**Problem.** The whole 12-hour run (1.4 G rows of 40 values), verified, should take half of release
1.0's time on 32 cores. Ring checksums and the census had made it 11% slower instead.

Times in seconds come from an idle machine (Zen 3, 32 threads). Nanoseconds are processor time for each
row, from `perf` on short runs of a Zen 5 that was busy with other work, so they are good to about a
fifth. Every part takes about 2.3 times as long on the first.

| 6,400 steps of 32,768 ranks, verified | Seconds, in three runs | Agents, processor s | Aggregators | Simulated processes and verifier |
|---|---|---|---|---|
| Release 1.0 | 31.0 to 32.3 | 155 | 352 | About 180 |
| After the first round | 20.2 to 21.0 | 127 | 204 | 180 |

That is 0.65 of the time, so **the target is missed**. The cores are now about nine tenths busy. The profile was flat, and still is: the codec is a quarter, and nothing else is a tenth.

## The whole run against release 1.0

The two took turns on the idle machine, with seed 496071. Every value was verified, and no run had a gap.

| | Seconds, in three runs | Agents, processor s | Aggregators | Largest aggregator, MB | 99% of saves, s | Trace, MB |
|---|---|---|---|---|---|---|
| Release 1.0 | 222.8, 219.3, 223.9 | 1,102 to 1,135 | 2,422 to 2,554 | 239 | 0.68 to 0.75 | 350 |
| After the first round | 133.4, 123.0, 128.1 | 775 to 864 | 1,293 to 1,453 | 155 | 0.41 to 0.44 | 315 |

The medians' ratio is 0.57. The host's other tenants made the cores wait 114, 19 and 103 s in all in release 1.0's runs, and
48, 2 and 1 s in the others; its calmest run gives 0.58. Verifying meanwhile takes 2 GB.

Tiles of 2,048 ranks are the likely reason that reading one process over the whole run went from 1.4 s to 2.1 to 2.3 s, and
from 1.9 s to over 3 s in the viewer. We did not time both sizes with one build.

On this machine the codec, without the lists, encodes MITgcm at 52 to 73 million values a second and decodes it at 75 to 98.
For AMReX that is 66 to 67 and 96 to 99. ZFP encodes them at 66 to 103 and 141 to 162.

## Rows as columns

A leaf kept rows as they came, 200 bytes each, and turned them into a grid of 64-bit values once for
the summary and once for the encoding. That took 112 ns, the census another 66, and the grid 134 MB
for each thread at 256 regions. Earlier guesses took the turning to wait on latency, but neither
prefetching nor larger batches helped. It waits on bandwidth.

| Option | Result |
|---|---|
| Keep each tile's grid between tasks | Not built: it saves one of two turnings, for 21 MB a tile |
| Agents send slabs of columns, and leaves widen them into a grid | 80 ns for the two grids and 27 for the census. Writing the grid was the cost, not the turning |
| No grid: the summary and the codec unpack a line when they want it (chosen) | 74 ns for all three passes, and 50 with prefetching |

An agent turns 256 rows at a time, while they are in its cache: 37 ns value by value, and 9 ns four
by four. How tightly to pack them was decided on measured runs, in bytes for a row's values:

| | Plain | Whole bytes for each column (chosen) | Less the column's least | Half bytes | Bits |
|---|---|---|---|---|---|
| MITgcm | 120 | 88 | 87 | 79 | 75 |
| AMReX | 220 | 155 | 154 | 139 | 130 |
| p4est kernels | 68 | 39 | 39 | 34 | 31 |

Whole bytes widen in any vector unit, from any row on. The 40 bytes of a row's header shrink to about
four. The first version subtracted each column's least value, which gained 1% and made columns
hard to find, so only the header's fields keep that.

**What failed.** Reading line by line took 60 ns a value, 80 times the usual, where ranks name their
regions in different orders or neighbours are on different hosts. No pattern does either. Such a
tile is now packed again for each task, step by step, at 470 to 1,070 ns a row. A host with one rank
that sends one step at a time pays 283 bytes a row, since a slab's own header is 144.

## Rings and sockets

| Change | Before | After |
|---|---|---|
| Freeing a block read and checked every piece again. Bookmarks skip that | 49 to read | 17 |
| XXH3 for XXH64, in the agent | 33 | 16 |
| The checksum began in the middle of a word, so its loads waited for the recorder's stores to reach cold lines | 45 | 25 |
| A simulated process plays eight steps of a rank at a time | 265 | 235, and the same with 16 |
| Clearing pages that had gone back to the kernel. It ended with the first slabs, by luck of their sizes, and aggregators now keep freed memory as agents do | 153 | Under 5 |
| TLS on our own buffers, for one system call in 256 KB and not in 16 | 68 in the leaf's kernel | 35 to 40, and no gain in the agent |

AES-GCM itself is 80 ns for both ends, and only fewer bytes reduce it.

## Idle cores

A block is three waves that each wait for their slowest tile, so a fifth of the cores were idle. Then
the verifier ran on twelve. These are seconds for 6,400 steps:

| | Playing | Verifying afterwards |
|---|---|---|
| Release 1.0 | 26.4 | 6.3 |
| With the changes above, and verifying on all cores | 20.6 | 3.9 |
| Verifying meanwhile, at the lowest priority | 23.4 | 1.0 |
| The same as `SCHED_IDLE`, with tiles of 2,048 ranks | 23.4 in all | |
| Agents and simulated processes give way to the aggregators (chosen) | 20.6 in all | |
| The same with tiles of 1,024 ranks, whose trace is 3% larger | 19.8 in all | |

**Wrong guesses.** At first a lower priority for the senders changed nothing, and we nearly dropped the
idea. Each role had a session of its own, and Linux shared time among sessions before it looked at
priorities. Twice as many simulated processes, an aggregator for each tile, and letting the compiler inline
across position-independent code each gained nothing that we could measure. The root's own steps are
only about 25 ms of a block.

What is left would need fewer bytes through memory. By our count a row still moves about 3 KB, of which the
verifier's decoded grid is a third and the ring a fifth.

## A second round: misses, and working ahead

The first round left the run at 0.57 of release 1.0. On the busy Zen 5 a load from memory took 370 ns on a huge page and
660 ns on an ordinary one, and a few lines fetched ahead took 4 and 15 ns each. So we went after cache misses. These are
nanoseconds a row there, from old and new run side by side.

| Change | Before | After |
|---|---|---|
| A simulated process fetches the next ranks' recorders, rings and rows during a rank's turn | 593 | 440 |
| An agent reads four steps of a ring at once, and fetches the rings ahead of it | 857 | 796 |
| Messages of 2 MB from patient rings, which halves the looks at each ring | 855 | 785, and 761 with 4 MB |
| The summary and the codec read lines as 32-bit values; the summary goes four regions at a time, and the census 256 ranks | 1,114 | 1,114 |
| The leaf's rows lie on huge pages | 1,069 | 1,013 |
| The verifier takes a pattern's lines, and turns no rows | About 85 | About 75 |
| All of these, on a calmer day, with start-up | 1,720 | 1,520 |

**The wrong guess.** Little of that reached the idle Zen 3. Its agents and aggregators took as long as before, within the 7% by
which its runs differ, and only the simulated processes and the verifier gained a tenth. We think that a second thread on each
core already fills the waits there, so that only fewer instructions or bytes count, but we did not profile it. We should have timed
the first change there before making the others.

What did count was overlap. A block's three tasks took most of its 200 ms, although the next block's rows lay ready. A leaf now
guesses that block's census and summary from the last two, and uses the answer only if the root asks for the same bytes. That needs
no change to the protocol. Runs that never wait do not guess: they are ahead only after an outage, when a wrong guess would delay them.

| 4,800 steps on the idle machine | Seconds, in three runs |
|---|---|
| Before this round | 15.3, 15.3, 16.2 |
| With the changes above, but no guesses | 15.5, 15.5, 15.6 |
| With guesses (chosen) | 13.5, 14.6, 15.0 |
| Also with 16 simulated processes for 8 | 14.3, 14.3, 14.5 |
| Those with rings of 320 rows | 13.9, 14.6, 15.0 |
| Those 16, with no role giving way | 15.9, 16.1, 16.3 |

After that, a pattern kept each rank's lasting draws from step to step, and forks shared each step's end. Then 12,800 steps took
34.6, 35.2 and 35.7 s, in turn with release 1.0's 61.4, 62.1 and 63.6 s. That is 0.57 with start-up, where 6,400 steps gave 0.65
before. **The target is still missed.** An aggregator now takes 205 MB instead of 144. A block passes every 165 ms, of which the root has it for 155, so the
slowest tile's encoding still sets the pace, and 4 of 32 cores idle.

| Not built | Why |
|---|---|
| Rows as bit-packed differences between steps | A quarter fewer bytes by our estimate, for another pass at both ends |
| Serialising and parsing slabs without a copy | Under 2% in the profile |
| Keeping the played values for the verifier | It lags by many blocks, and 320 bytes through memory cost about as much as generating them |
| Encoding two blocks at once | A block's room depends on the size of the one before |

## The whole run after both rounds

Release 1.0 and 757ab7e took turns on the idle machine, with the fresh seed 990155. Every value was verified, and no run had a gap.

| | Seconds, in three runs | Agents, processor s | Aggregators | Simulated processes and verifier | Trace, MB |
|---|---|---|---|---|---|
| Release 1.0 | 214.3, 224.2, 229.7 | 1,114 to 1,179 | 2,516 to 2,620 | 644 to 695 | 364 |
| After both rounds | 128.3, 126.3, 128.2 | 912 to 932 | 1,477 to 1,501 | 1,111 to 1,134 | 327 |

The medians' ratio is 0.57, and the pairs give 0.60, 0.56 and 0.56, so **the target is missed**. It is the first round's ratio again:
what the second round gained on short runs does not show in the whole run, and we have not found out why. The two rounds
were timed with different seeds, and not in turn with each other. The largest aggregator took 212 MB.

## The lists on measured runs

On AMReX and MITgcm the summary took 1.5 to 2 times as long as the codec. Most of that is the search for stalls, and under a third
is the coding of the lists. Counting each value's place for a median, instead of sorting, took 60% off the largest part. Searching
the recent ranks and the candidates in vectors took a quarter off the next. The stored sizes are the same.

In five pairs of runs the summary went from 18.4 to 16.6 ns a value on MITgcm, and from 26.3 to 25.9 on AMReX, although a wider search
for spikes arrived in between. Adding up a rank's work once for all regions gained next to nothing: the ranks seldom repeat, and each
value is a cache miss. What is left has no part over a tenth.

## Many short steps

A million steps of four ranks are 15,625 blocks, and each took 6 ms of processor time, of which coding
was under two. The rest was nine syncs, over thirty messages and the waking of threads.

| For 1,000 blocks | Processor seconds | Seconds |
|---|---|---|
| Release 1.0 | 6.1 to 6.6 | 10.4 to 12.6 |
| `replay`'s own stores do not sync, and one tile gets one aggregator | 2.7 to 2.9 | 2.6 to 2.9 |
| Those roles start no threads | 2.1 | 2.0 |

Skipping syncs is sound only because the input is still there and the trace file is synced. `simulate`,
a paced replay and one with `--work-dir` sync as a real run does. Appending several blocks at once
would save more, but the log's protocol and its model take one record at a time.

## Many regions

With 256 regions and eight tiles, an aggregator took 2,356 MB. Without grids it took 1,576. Most of
that was the credit's second block, which only keeps the link busy during a backlog, and messages of 7 MB.
Agents now scale both by the size of their last rows, which leaves 1,008 MB, or 1,352 with tiles of 2,048 ranks. Coding fewer tiles at once
would save about 100 MB for each thread, and make every failover that much slower.
