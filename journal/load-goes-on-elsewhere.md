# Load goes on elsewhere, and a stall is over

## The problem

`stragglers` gave three kinds of wrong answer.

- **Moving load.** In `simulate --pattern front --ranks 4096 --steps 700 --seed 24`, the seven worst episodes were the front itself. In a model of daylight, the 20 worst were sunrise and sunset.
  Only rises of over three steps were held against moving load, and only by the reader. So a quick front passed, and so did any rise that a block's or the trace's end cut short.
- **Widened windows** had rules of their own, which allowed gentle edges. In 33 of 403 drawn runs they blamed a rank that the same run at full detail did not.
- **Hiccups** [hid long stalls](bugs/hiccup_of_the_others_hides_a_stall.md).

We first took all of the front's 733 episodes for false. Of those, 725 remain, as the pattern also holds real delays of the operating system.

## One test for load

On one rank, load and a stall both rise and fall back. `MovingLoad` asks the other ranks. The finder calls it for every rise, in the writer and in the reader.

| A rise is load if | As with |
|---|---|
| Neighbouring ranks carry it on, at its height, for four steps | A quick front |
| It is long, and other ranks bear as much on each side of it | Daylight, or a slow front |
| It is cut short or is the top of a hump, and most such rises last | Sunrise in a block's last steps |
| It is brief, and a fifth of the ranks then bear the same for longer | A polar day |

Heights are ratios, so a threefold stall is not mistaken for a front that doubles the work, on it or beside it.

| Considered | Why not |
|---|---|
| Hold brief rises against the swell, as long ones are | Not built. Any stall by night lies below daylight |
| Load is conserved, so test the sum over the neighbours | Not built. The sum's noise grows with the front's width, and load leaves at the last rank |
| A trail of single ranks is load too | A test plants stalls on rank 200 + i in step 4 + i, and lost them. Nothing tells those from a front one rank wide, so both are listed |
| Ask only after the finder has joined what overlaps | A day had by then swallowed the stall on top of it. With summed windows, 464 of 3,600 planted stalls were missed, against 102 |

That last fault was an old one. We had guessed that daylight filled the block's room, which it does not need to.

These are 36 runs of fronts and daylight on 2,048 and 4,608 ranks, half of them in windows of 8 steps, each with 100 threefold stalls. They were measured before the last two rows of the test took their present form.

| | Before | After |
|---|---|---|
| False episodes, but for the front one rank wide | 4,388 | 20 |
| Planted stalls missed, of 3,600 | 530 | 102 |

The first version cost the writer a quarter of its speed on `tidewater`, 96 million values a second against 130. It took a quartile of 32 steps for each neighbour's light level, and looped over the peaks rank by rank.
With six steps and vectors it was 121 against 131 in one pair of runs, and 145 against 148 in the other.

## Summed windows are steps with wide bounds

The reader now always searches single steps. In a summed window a step's value is exact if it is listed, and otherwise lies under the step's tenth place. The one proof against the bounds then serves every budget.
That deleted the rules for regions that pause, for the windows at a spell's ends, for gentle edges and for more proof in windows.

| Draft | Runs of 403 that blame another rank in windows | Brief stalls listed on a tight budget, of 137 |
|---|---|---|
| Before | 33 | 128 |
| Estimated steps, and no search where steps have no lists | 63 | 106 |
| Only severe rises count, and blocks without lists give their windows' means | 13 | 129 |
| A brief one must be fourfold | 3 | 125 |
| **With the final test for load, which hiccups and polar days needed** | 10 | 125 |

We had expected wide bounds alone to list less. But estimates have no noise, so every true flicker stood out from them. The ranks that are still blamed only over budget had, in the cases that we read,
true rises with exact times, which the full trace takes for noise or load. So the list over budget is not yet strictly a part of the full one.

[One judge for each stall](blame-over-budget.md) has since removed most of those.

## Regions that skip steps

Daylight was still listed in 13 of 1,000 runs of the oracle. In five of those the oracle was wrong: a real hiccup fell in steady daylight. In most others, radiation runs in every fourth step, so that a day is two or three of its runs.
We had counted "lasts for four steps" in runs of the region. It is now counted in steps, so that two runs can last. No rank may then stay at the top of its day, so the lower half of a rise is what the others must bear.

After the first of those two changes and half of the second, 4 of 238 runs with daylight or a front still had a false stall. Three of them have measured noise, which lifts one rank's day above all others'.

## Frequent short stalls in the report

A daemon's stalls were listed, but priced as uneven steps. The report asked that a typical stall add 36% to a step's work, and lie 3.6 times as far out as chance allows. Among many ranks far shorter ones hold up every step.
These are the oracle's 83 runs with delays among its first 200 applications.

| A typical stall adds, of the work | And lies so many times as far out as chance | Daemons named, of 30 | Runs with a false sentence | Savings of stalls that are close |
|---|---|---|---|---|
| 36% | 3.6 | 13 | 28 | 19 of 28 |
| **9%** | **1.5** | 25 | 25 | 28 of 51 |
| 7.5% | 1.25 | 25 | 25 | 28 of 56 |

After that measurement, stalls in under a quarter of the steps were made to need 30% and 5 times, so that a machine's odd hiccups stay out of the findings.

## Each region by its own noise

The report sought stalls in each rank's total work, and made one finding of them. So a noisy region hid a data loader's delays of seconds, and beside a daemon they were "some of the loss".
A daemon on whole hosts became one finding of periodic work for each step of its period.

Now each region is searched against its own noise, and regions whose typical stalls lie within a factor of two make one finding. Sets with the same period join it. Stalls that keep a period need not stand clear of the noise,
and those that `MovingLoad` explains are none. These are 992 runs that we also tuned on.

| | Before | After |
|---|---|---|
| Daemons named, of 52 | 30 | 38 |
| Slow data loaders, of 26 | 17 | 26 |
| Other delays, of 83 | 61 | 67 |
| Runs with a false sentence of any kind | 68 | 64 |

Of the 14 daemons that are left, 8 are in ticks, where a stall looks like ranks that are out of step. Three are in summed windows, and three are no higher than their noise.
Our first form took the tail of exponential work for stalls. Sets with long false periods had taken part of that tail, and so made the noise seem smaller.
