# Stored sums, and fewer passes

## The problem

`report` took 4.1 s on 32,768 ranks and 18.5 s on 98,304, and every reader was linear in the run's length. A day of the target has 87 million lists, which take about 100 processor seconds to read.
The last pass had been added since those figures, and had never been timed. In a profile of 32,768 ranks, the search for partners took a third of the processor time, and the last pass about a quarter: it decoded the whole trace again.

## Wide runs

| Change | Why |
|---|---|
| A try of partners has its own class, on lines that are added up once. One pass gives the mean and both sums of squares | A try had allocated 12 lines and made a dozen passes for each wait |
| After the first round only the best few partners go on, if the ranks are many | One plane of 32,768 ranks tells much. This cap helps any layout |
| Sums, products and sorts of lines use wide vectors and a radix sort | They were a fifth of the rest. Boost's `float_sort` was still a serial tenth of the time |
| The counts are decoded and fitted beside the search for causes | They need no finding |
| The last pass takes a path's stops from the sample, and a load's totals from levels and exact lists | That was the second decoding of everything |
| A comparison is measured in 1.4 billion values and 256 steps at least, where it was 2.7 billion and 512 | More findings now say in how many steps they were measured. That is the price |

On 220 runs of the oracle, half of them as large runs, the scores were the same before and after, to the last finding. On 8 idle cores, three times each in turn, 32,768 ranks went from 4.8 to 5.0 s to 1.8 to 2.2 s, and 98,304 from 20.5 to 22.5 s to 8.0 to 8.9 s. Each build read its own trace, and the new ones have longer blocks. The changes were not timed one by one.
Skipping the search where the waits' columns lie side by side was not taken, since it serves one layout.
The counts still decode their guiding regions a second time, and a comparison the blocks that the sample had.

## Where the sums are made and kept

| Option | Verdict |
|---|---|
| In the root or the leaves | The ranks' sums would be work for each rank there, and a new root would have to recover them |
| By the stores, or by `run` while it follows the log | About 1% of a core for a day of the target, on hosts that may have ranks |
| After the trace's last record | A reader would have to change the user's file, a full budget has no room, and earlier traces get none |
| **By the first reader, in a file beside the trace** | Nothing on the way in changes, and any failure costs only time. But the first answer stays linear, and a live run has none |

`run` ends with a report, so it pays for the first answer. The file is keyed by the last record's checksum, which covers all before it, and by the release. So its layout is no format that must last.

A directory of the records was not built. Opening a million steps takes 0.25 s, of which finding the records is a fifth, and the rest is parsing manifests that every reader needs. It would help only a cold disk.

## Findings from sums

| Option | Verdict |
|---|---|
| Store each step's loads and slowest ranks | About 150 bytes a step: 1.3% of the target's trace, and 14% of one of 16 ranks. The analysis would stay linear too |
| Give each unread block a moment of its own | A block's mean hides a period, so frequent short causes would be priced at a fraction |
| Store the finished report | Quick, but it serves one set of flags and nothing is learnt |
| **Read an excerpt, and scale it to the sums** | The analysis is unchanged, and the sums check that the excerpt stands for the run |

The first excerpt held the blocks with rare long steps among the others. Four checkpoints then made up a third of it, and a lasting cause was priced at a fifth of its saving.
So odd blocks are explained by themselves, and only findings that lie wholly in them are kept. If they hold a loss and give no finding, the whole run is read.

The last pass had a like fault on any long run: it measured a few blocks from all over, found none of the rare stalls there, and dropped the finding. It now chooses among the blocks in which the exact lists, or the period, show them.

On 30 programs of about 70,000 steps, excerpts of 6,144 steps gave no false fact, named 23 of 28 large causes, and held the truth in 46 of 50 ranges.

## Naming more causes

Of 329 large causes in 220 runs, 290 are named where all is decoded, and 231 as large runs. Of the 61 that only the large path misses, 28 are in ticks, and 15 are stalls that come in most steps.
Sums over spans help neither. A single tick shows a rank in one region. And a stall that some rank has in most steps looks like load, unless the steps beside it are seen.

Those steps are decoded anyway, so [a patch](../experiments/surroundings/README.md) keeps a little of them.

| As large runs | Named | Runs with a false fact |
|---|---|---|
| The 41 runs in ticks | 26 of 68 | 0 |
| Each tick averaged with 6 others | 33 | 0 |
| With 16 others, and slow links sought in those | 37 | 0 |
| With 32 others, and no search for stalls | 33 | 1 |
| All 220, with 16 others and each step's spikes | 257 of 329, or 78% | 0 |
| The same on 300 fresh runs | 314 of 412, or 76% | 3, of which 2 are the patch's |

It is not in the product, because of those two. In seed 713000185 a group's load balance is false, which is taken from the sample's planes. In 7713000006 a path's heavy ranks in ticks are. The likely cure for the first is to keep each tick's own totals beside the averages. **So the aim of 85% is missed.**
