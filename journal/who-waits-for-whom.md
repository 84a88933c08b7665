# Who waits for whom, and savings as bounds

## The problem

Release 1.3 said something false in 85 of 3,000 runs of the [oracle](second-generator.md), and it had bought even that with vagueness. A saving that was in any doubt was widened 1.4-fold each way,
so a third of those in single steps had a range of twofold. Of 122 planted delays inside a wait that cost 4% or more, it named 18. A whole wait was either work or slack, so a bad link
could not be told from the waiting around it. And one model was chosen even where the trace fitted several.

"Named" means that a finding has the cause's region and, if it has ranks, that half of them are the cause's. A range "holds" if the truth lies in it, or within 10% of a single figure.

## The design

1. **The input does not change.** Searches work on a copy that shares each line until it edits it. Claims are measured on the recorded values, and each line carries its error.
2. **Waits are followed one by one.** For each wait, the partners are chosen whose arrival gives the recorded times. The order of the regions is that of the columns, or the one
   that makes each meeting's work and waits evenest.
3. **A rank that stays on after its partners has a slow transfer.** Those times become a column that sets the pace, so the same search finds bad links and overloads.
4. **Every model that no other refutes is kept,** and a saving is the range over them. It is widened by the share of the waiting that the best one misses.
5. **A finding that can be read in two ways is priced in both,** such as stalls with or without the lesser ones near the noise. That replaces the fixed factor.
6. **Noise is an experiment.** If the recorded waiting does not rise and fall with the played one, something else sets the pace, and the range reaches lower.

## Following the waits

Decoded values are off by 1 to 2% of a step, and in a loosely coupled program those errors add up in the played clocks. Under the true partners, the played waits of nine runs were off by these shares of a step.

| A clock is moved by this share of its wait's residual | Least | Most |
|---|---|---|
| None, as before | 1.1% | 7.9% |
| 0.1 | 1.1% | 3.4% |
| **0.3** | 1.1% | 3.2% |
| 0.6 | 1.4% | 4.7% |
| All | 25% | 102% |

Slow transfers took four tries. These are the 595 runs in single steps among seeds 1,000,001 to 1,001,000, of which release 1.3 had 17 false.

| Rule | False runs | Delays in waits named, of 44 |
|---|---|---|
| Release 1.3 | 17 | 7 |
| A rank that is far off follows its recorded time | 40 | 24 |
| Its transfer stays at that level until the wait is far off again | 40 | 21 |
| Its lateness is no evidence of the next transfer | 42 | 23 |
| Also, no other rank may have arrived just as it left, unless its whole host stayed on; both ways of wrapping a grid are tried | 22 | 19 |

Our wrong guess was that the errors came from decoding. Most came from partners that the model lacked: a rank that waits for one looks exactly like a rank with a slow link.
The first two rules also fed on themselves. After a barrier, a rank that is once thought late seems to have a slow transfer in every later step, and an overload's saving fell from 45% to 1.5%.

In widened windows the played clocks are too rough for that test, and the 20 neighbours of a heavy patch were added to a bad host's 8 ranks. So a rank's extra wait must not equal any rank's extra work either.

A mean misfit hardly notices the few partners of one heavy rank among a thousand, so partners are chosen by the root of its squares.

## Choosing among models

The first generator lists all work before all waits, and often has one wait for several barriers. These are its shares named and priced, in 300 runs of 64 ranks.

| After | Named | Also priced |
|---|---|---|
| Release 1.3 | 97.2% | 95.4% |
| Models that follow each wait, the plainest first | 97.7% | 90.5% |
| The order of regions by evenness | 97.4% | 91.3% |
| Evenness within each group, and a barrier counts if it makes the common waiting steadier | 97.4% | 94.6% |
| A model that needs no slow transfers refutes one that does; partners by squares | 98.2% | 95.9% |

Steadiness is what tells a hidden barrier from a pipeline's bubble. Either explains the size of the waiting, but only the true one explains its ups and downs.

## Ticks

Ranks that a slow transfer puts out of step differ from tick to tick just as uneven ones do. So the least saving of the imbalance that is in no finding is now what the ranks' totals show,
and most such findings read "at most". Their tops are good: the truth is 93% of the top in the median. The report says that marking steps would narrow it.
Scaling the imbalance of long spans by the root of their length would often give a higher foot. It was not built, since it is no bound.

## What was not kept

| Tried | Result |
|---|---|
| A sentence with the saving of a finding by itself | It was false in 8 of 2,000 runs. The sentence now says only that the others must come first |
| Absent ranks level with the middle of their peers | Where most ranks are heavy, a light one turned heavy at its end, and an overload seemed to stop. It now stays as far below as it was |
| Letting a step's last wait be for nobody | Waits that were made up apart from the work then priced a threefold rank at 1% |
| Distrusting a model if the waiting follows it by under 0.75 | Decoding alone does that. A bad link's range began at under half of the truth |

## The score

These are the 1,500 runs from seed 1,000,001, by which the changes were made, so they flatter the change. `report` and `stragglers` were checked.

| Before, after | Steps | Summed steps | Ticks |
|---|---|---|---|
| Runs with a false sentence | 19, 18 | 7, 4 | 12, 10 |
| Causes named | 612, 635 of 720 | 249, 253 of 292 | 111, 107 of 190 |
| Savings whose bounds hold the truth | 94.1%, 94.3% | 92.5%, 94.2% | 78.5%, 81.7% |
| A range's top over its foot | 1.95, 1.00 (third quartile) | 1.94, 1.25 (median) | 1.96, 1.88 (median) |
| Savings that the oracle calls close | 92.5%, 90.2% | 90%, 74% | 57%, 41% |

Ranges are narrower and hold the truth a little more often, and slow transfers are named in 32 runs of 65, where 9 were. The price is that more savings read "at most":
8% in summed steps, up from 1%, and 22% in ticks, up from 13%. Fewer are close, too. Healthy runs with a finding stayed at 24 of 182.
The aim of 3 false runs in 1,000 is far off.

On the manual's 1,000 runs from seed 9,600,001, with measured noise, which no change was tuned to, the runs with a false statement fell from 26 to 20. The savings that are close
fell from 89% of 1,767 to 78% of 2,010. So the models are not yet better all round. A new member of `Cause` had also shifted a positional initializer, which put a field's excess into a flag.
Only clang refused that, and mending it took one false statement away from 30.
