# The only copy of a lost host's rows

**Problem.** The tree was built on the rule that a leaf holds nothing that cannot be sent again. That is false once a host is lost. Five independent scripts lost 20 to 52 s of a
run, where the promise is 1.3 s. A new root, a moved tile or a change of schedule dropped the copy, or none had ever been sent.

## A change of schedule

| Option | Verdict |
|---|---|
| Make no change while a rank is silent | That was the rule for most changes. A host counts as silent only 3.5 s after its loss, and steps that are too fast cannot wait |
| Always save the whole steps first | Not built. It would save unequal steps as common ones in every run that turns to ticks |
| Change only after every agent has reported since the decision | Not built. It delays every change by a beat, and a host can still go just after its report |
| Keep the old rows as a fallback, and go back if a rank stays silent | Chosen. A run without a fault saves what it did before |

Going back was known to be safe, since every new root had done it. A block of the fallback ends before its first gap, because ticks may still save that time.
The cost is a second buffer in a leaf until the next block. An outage of over 6 s just at a change also saves up to 128 steps as steps that would have been ticks.

## A run that waits for a step

| Option | Verdict |
|---|---|
| Turn to ticks after seconds | Not built. Every program with a long set-up would lose its step numbers |
| Turn to ticks without saving, and back at the first step | Not built. Recorders keep less room for steps in ticks, and hangs get no note there |
| Send ticks beside the steps, as a fallback | Chosen. The rings are not told, so the program sees no change |

It costs one row for each rank and beat while the run waits, and two more plans. A leaf holds 128 ticks of 1.28 s, which covers the default wait of 120 s.

## Measured

| Script | Saved before | After |
|---|---|---|
| `lost_root_host_takes_all_unsaved_ticks` | None of 52 s | 49.8 s |
| `change_to_ticks_drops_a_lost_hosts_steps` | None of 20 s | 19.5 s |
| `heir_loses_the_election_and_the_block` | None of 50 steps in some runs | 48 in all eight |

## Left

Rows are still lost if their host and their leaf's host both go before the next block. A host that goes after it has sent only a part of its rows by a new schedule takes the rest with it.
