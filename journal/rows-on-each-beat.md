# Rows leave their host on every beat

**Problem.** Above 1,024 ranks, agents [rested](the-rest.md) and sent their rows every 10 s. A lost host then took 9 of the 24 steps that every rank had ended, just
before the crash that users want to see. A whole exchange on each beat had cost 32,768 ranks up to 2.6%.

| Option | Verdict |
|---|---|
| A whole exchange on each beat | It reads the scheduler's counts of every rank, and the answer wakes the agent again |
| Datagrams | A prototype gained 0 to 16 µs on a send of 137 µs |
| The leaf leaves the rows in its socket until the long beat | Not built. The same link carries an agent's word that ends a rest, which must wake the leaf |
| **The usual message, with no counts and no answer** | Chosen. The leaf answers only if the rows did not fit, so a lost message is made good on the next beat |

That also removed three rules for large runs: skipping every other look, sending once more before a block's last row, and the size at which those began.

## What it costs

These are three alternating runs of `bench/stolen/one_leaf.sh`, each 41 s between two blocks, on a busy machine. Eight hosts of 128 or 129 ranks are played on one.

| | One agent, ms/s | The leaf, ms/s | Both, with a barrier every 10 ms |
|---|---|---|---|
| Release 1.3 with 1,032 ranks: rows every 10 s | 0.32 to 0.35 | 0.41 to 0.61 | 0.06 to 0.08% |
| Release 1.3 with 1,024 ranks: an exchange on each beat | 0.99 to 1.04 | 1.24 to 1.47 | 0.13 to 0.16% |
| Now, with 1,032 ranks | 1.10 to 1.19 | 1.07 to 1.28 | 0.15 to 0.18% |

**A wrong guess.** We expected rows alone to be much cheaper than an exchange. The agent is interrupted 1.0 times a second and not 1.6, but takes no less time. We have not profiled it.
A run on many hosts pays for the slowest, and that has not been measured, so the 1% is shown only for one leaf and one agent.

## One slow send in 70

In a prototype that sent 20 KB once a second, the slowest of each 80 sends took 1.1 to 1.7 ms from the program. We ran it again with a timer around each part.
None of 180 sends took over 0.2 ms in the call, or 0.53 ms from the program. One window of 480 lost 1.8 ms, on a core where the prototype did nothing then.

The likely cause is the virtual machine, which gives free memory back to its host in blocks of 2 MB after 2 s. The first touch of such a block
took 0.47 ms in the mean, once in about 500 pages. A socket's buffer is new memory at each send. At one send in 50 ms the kernel reuses the last one, and at one a second it may not.

| `bench/stolen/send_tail.c`, 24,000 sends | Over 0.3 ms |
|---|---|
| The buffers are reused | 0 |
| Each is new | 44 and 24 in two runs. In the first they took up to 0.8 ms, and were one in about 150 once the warm memory had run out |

So a send can stall in this way, at about the rate that 2 MB over 20 KB predicts. We did not catch one of the prototype's own, so this is no proof. Nothing in the agent
can avoid it, and a machine that keeps its memory does not have it.
