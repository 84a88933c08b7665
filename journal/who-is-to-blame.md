# Blaming the right ranks

## The problem

Of 1,000 runs of the [oracle](causes-that-overlap.md), 10 put slow communication on the wrong ranks and 4 miscounted a pipeline's stages. Only 83 of 116 bad links were named, and in ticks 56% of all causes.

Printing the model of the waits for the missed links showed one reason in most of them: it had the wrong partners. A slow link counts against the true partners in its own wait, and again in each later wait that its delay reaches.
So one barrier, or some odd teams, fitted better. Under those, the ranks that waited for the link seemed to have it.

## Links before partners

We tried finding links with no model of partners at all, in Python, on the decoded values of 2,000 runs less the pipelines.

| Rule | Right, of the runs in which it fired |
|---|---|
| Any ranks whose wait has a floor, that leave after all others have come, in steps that the work does not account for | 228 of 397 |
| **The same, but starting from a whole host** | 202 of 242 |

Without barriers, any delay travels on into the next step, where it looks just like a link. Most of the second rule's 40 were in the programs of no particular field, many of which have no barrier.
So `waits/links.cc` looks only at waits that another follows, and only at sets of up to four hosts. The link's time is then moved to the next work, and the partners are learned from that copy.

| Tried on 491 runs with slow transfers | Causes named, of 682 | Kept |
|---|---|---|
| Before | 71.6% | |
| Only letting played clocks follow large misfits, and counting an early leave threefold, with a change to the groups' waits | 73.0% | In single steps. In windows, waiting for nobody won |
| Links before partners | 78.0% | Yes. Without the row above it named as many, with 60 false runs for 57 |
| Excusing a rank that leaves as any other ends its next work, as in a sweep | 79.2% fell to 76.5% | No: some rank nearly always does. All waiting ranks must |

Three guesses were wrong.

- **That naming only the proven ranks is the careful choice.** Mending part of a link saves nothing, so one missing rank makes the saving false. Ranks that wait just as long as a proven host need no proof.
- **That pipelines would not be touched.** Their idle time passes every test of a link, and 10 more of 390 got one. No link is sought where a ladder of stages fits better than partners do.
- **That the runs with slow transfers were the ones to test on.** The first version gave 5 of 315 runs in ticks a link that they did not have, and 8 of 200 programs with counts a false one, where 1 had before. In ticks, most other ranks waited nearly as long.
  With counts, the model had the regions in a wrong order, and the sound transfers of 5% had passed for time that the work does not account for.

Transfers that only the model of partners finds must now show without it. A rank can leave each barrier late and come to the next as late, and no recorded time differs, so the model can invent such a link and keep it for ever.
That blamed the neighbours in our own `slow-host` pattern. And on a real job of four ranks, one late rank lowered the peers' mean so far that two healthy ones seemed slow. The claim is now held against the middle peer.

## Stages

The evenest ladder read 8 stages as 3, 9 or 16. Now the schedule is played for a few ladders, and the best fit wins. Doubling every ladder read 8 stages as 16 in widened windows, so one is doubled only if its whole stride seems to be one team.
With little noise nothing shows the tensor groups, and a stall of one rank then became a slow link of its team. The step with the most imbalance is now among those that are tried.

A heavy last stage was "overloaded in `lm_head`", since its own region counted as layers only if it had fewer of those. It now does whenever they differ.

## Ticks

A tick that is shorter than a step has a region on only some ranks, and the median over seven ticks that removes stalls removed moving load too. Fields are now sought first in ticks that were averaged twice over a 24th of the run.
Uneven batches are sought in sixteen sums of ticks. Every region swings there, since a span's ends cut a slow pipeline at another point of its step, so a region must swing twice as far as the steadiest.
Such sums hide most of the cost: 0.4% was told for 6.2%. The saving's top now allows for a step in each tick.

## Fields

A polar day keeps some ranks heavy all the time, and the gate took that for proof that the load does not move. It now believes a field that has beaten the fixed sets.
A path needed ranks 15% over the mean, which hid mild fields that cost 9%. At 5%, noise on eight ranks got a path, so runs of up to 16 ranks keep the 15%. A field that begins late now has its dates.

## The score

Seeds 900,000,001 to 900,002,000 with up to 1,000 ranks, `report` alone. We tuned on these. Both columns have the links and the stages, and the second is from before the last corrections above.

| Causes named | Before ticks and fields | After |
|---|---|---|
| Single steps (1,372) | 90.7% | 90.6% |
| Widened windows (577) | 79.9% | 80.9% |
| Ticks (352) | 57.1% | 69.9% |
| Runs with a false sentence, of 1,976 | 70 | 61 |

## Stalls in short ticks

Ticks that are shorter than a step are averaged, and no stalls were sought in them. About 25 of 187 missed causes were such stalls, and one cost 62% of its run.
A stall is now a rank's unbroken stay in a region, which its peers do not make up for within a step. Its size comes out well: 382 ms for 364, 573 for 571, and 122 for 124.

| Tried on 160 runs in ticks | Runs with a false sentence | Causes named |
|---|---|---|
| Before | 7 | 125 |
| Stays that stand clear of the spread between ranks | 22 | 142 |
| The same, also in ticks that need no averaging | 23 | 141 |
| That, with a lower bar over the noise | 24 | 142 |
| That, with one tick of a stay that need not be full | 24 | 143 |
| That, without stays that have a larger lead around them | 23 | 142 |
| That, less the rank's median lead in place of its low one | 17 | 142 |
| The median lead in averaged ticks only, and none if they crowd on a few ranks, or in a few ticks beside a field | 10 | 143 |
| **And the saving's top holds the sum of the stalls** | 5 | 143 |

The replay of averaged ticks had priced that loss of 62% at nothing. The last row still gave five more false runs on the next 1,000 seeds, so we had tuned too closely.
Three were spells of load, since crowding was judged over the whole run and not over the stays' own span. In two, ranks far out of step were each ahead of the middle rank in turn, so a lead now counts only beyond that of the peers.
The saving is a wide range, and often only a top.

## Rules tried one by one

Each rule was scored alone with measured noise on sets A and B, which are the 986 and 981 runs with up to 1,000 ranks from seeds 910,000,001 and 911,000,001. The runs with counts are 195 and 189, from 912,000,001 and 913,000,001.
Before, A and B had 34 and 29 false runs, named 919 of 1,106 and 981 of 1,137 causes, and blamed others over budget in 16 and 23 runs. With counts, 36 runs were false. A dash is no change.
The letters are those of [the patch](../experiments/rules-of-blame/README.md).

| | Rule | A | B | With counts | Kept |
|---|---|---|---|---|---|
| a | No transfers next to heavy ranks whose work fills the run | - | - | - | No |
| b | No faint transfers where work fills the run | - | 1 less named | - | No |
| c | A wait is held against peers with as little work | 3 less false, 1 better over budget | 1 better over budget | - | Yes, but not in pipelines, where a test lost its link |
| d | Scattered ranks must wait 30% longer | 1 less false, 2 less named | 2 less false, 4 less named | - | No |
| e | No scattered waits on several hosts in widened windows | - | - | | No |
| f | No wide link in ticks that the work accounts for | 2 less false | - | | No: z and t mend both |
| g | A lower grade may lie beneath a higher | - | - | - | No |
| h | Most ranks are not overloaded by a few percent | 1 better over budget | - | | Yes |
| i | Uneven batches are held against the steadiest region's real swing | 1 less false | 1 less false, 1 more named | | Yes |
| k | A pipeline's link need not wait longer than other stages | 2 more named | - | | For up to a fifth of the ranks |
| m | A field in widened windows takes in its faint lasting part | - | 2 better over budget | | Yes |
| n | A very smooth field need not linger from window to window | 1 more false, 1 more named | 1 less named | | No |
| o | A schedule that each step follows beats a link | 3 less false, 1 more named | - | | No: a test's link on half of a grid became a pipeline |
| O | The same, if the schedule is exact to within decoding | 1 less false | | | Yes |
| p | A link on a host that holds parts of two stages | 1 less false, 1 more named | 1 more false, 2 less named | | No |
| q | No hidden link on several hosts that the work accounts for | | | 4 less false, 7 natures lost | Yes |
| r | No cost for each unit if most of the time has no sure count | | | No whole run, since those had other false sentences | Yes |
| w | Whole hosts are no lower grade of the set beside them | 1 more named | - | | Yes |
| x | Where work fills the run, transfers must be on whole hosts | - | 2 less named | 3 less false | Yes |
| y | The model's word needs a whole host | 1 less false, 1 less named | 1 better over budget | 3 less false | Yes |
| z | A link on several hosts must lengthen the step | 4 less false, 2 better over budget | 1 less false and 1 more | 1 less false, 1 nature lost | Yes |

Most rules gain on the set that suggested them and little on the next, so the false sentences are a long tail. Only the stalls in ticks gain much on both. Rule q puts the natures under the aim of 95%, and we again prefer silence to blaming a sound link.

On 997 untouched runs from seed 921,000,001, the kept rules together leave 30 false runs, name 967 of 1,133 causes, and blame others over budget in 22 of 254.
On 200 with counts from 922,000,001, 19 are false, 435 of 463 natures are right, and 4 blame sound hardware.
Before them, 33 of the 997 were false and 84.5% of the causes named. With counts, 32 were false, 95.0% of the natures right, and 10 blamed sound hardware.
With [the mended savings](false-savings.md) as well, 29 of the 997 are false, and the other two figures are the same.

## What is left

- A link in a step's only wait, or in its last barrier, makes all ranks wait equally from its second step on. The model often finds it, but no sentence tells of it.
- Without any barrier, a link in the last wait can still be put on its neighbours in the first.
- A link that a larger cause hides is named less often than before, as the price of believing the model less.
- A field takes in a single heavy rank in its own region, and a region that runs every few steps is told as a slowdown of all, without its uneven ranks.

**Now** [Facts are measured again, and estimates are worded as such](facts-and-estimates.md). A slow link is a diagnosis, so what is left here are estimates that miss, and causes that go unnamed.
