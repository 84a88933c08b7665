# Rows join a run only with proof

**Problem.** Roles that are started by hand know their run by its name, until a step is saved. Three fixes had each narrowed a mix-up, and each ended in a timer after which the guess was made all the same.

| Who guessed | After | Now |
|---|---|---|
| An aggregator, that a segment from before the launch is its run's | Half a ring, or the deadline | Never. The segment stays, and the log says how to take it |
| `close`, that the latest segment of each rank belongs to one attempt | At once | Only those whose rings lived together, by their calendars, or that the user gave |
| A root with other aggregators than the header's, that they were moved | 8 s | Only if it hears the ring that the header names |
| Any role, that the first plan with its run's name is its own | At once | Only if that names its own aggregators. An agent also follows one whose launch has its ring, and frees no other |

Ranks that run one after another write the same bytes as an attempt and its retry. So their user says which it is, with `--take-earlier-rows`.

| Option | Verdict |
|---|---|
| An identity in the cluster file | A retry uses the same file |
| The header has the span of all rings' openings | It is written when the first is heard. One ring is enough, since a launch that has it is that launch |
| An agent ignores every plan with other aggregators | It would never find those that were moved, or that its host spells in another way |

**A wrong guess.** The first version still lost all 1,000 steps of its test. A root without a header named no aggregators, so the namesake took its plan, kept its own count of saved steps, and sent
the two back as one. A plan now names its root's list too. The simulation's jobs then missed their five seconds, because they have no identity and their aggregators move. A supervised role now never goes by that list.

**What it deleted.** The root's guess at when it could wait no longer for its ranks, and a guest's timer.

**What it costs.** Ranks that run in turn need the flag, if their first host leaves before any aggregator has heard it. So does `close`, if no step is saved and calendars differ by more than the ranks lived.
A retry with other aggregators needs a new name. An agent that spells its aggregators in another way than they do begins 8 s late. The header is 10 bytes longer.

**Left.** A host that was cut off before it heard of its launch is still matched to that by its launcher's name or by its calendar. `close --gone` now takes such rows though other hosts are missing.
