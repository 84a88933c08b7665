# A lost host costs only what it had not sent

**Problem.** A window is whole or it is a gap. Nothing ever told a run that a silent host was gone, so after one lost host every later step lacked its rows.
In one run 3,028 of 3,169 steps were lost, though 48 of 64 ranks recorded them all. The others' raw rows were then sealed and never settled. A run with a budget of 10 MB left 102 MB
on each store, where `runs` showed 0.55 MB, and an aggregator of 520 ranks read them all into 1.5 GB.

**The rule.** Silence proves nothing. A reboot, Slurm or the operator does, and says by when the host's processes had ended. The steps that they may have recorded until then are a gap, and
after those they are absent, with an unknown status. [The protocol](../docs/spec/tree-protocol.md#hosts-that-are-gone) has the details.

## Where the gap ends

A host that is cut off goes on recording. To save those steps without it would store that it was absent while it ran.

| Option | Verdict |
|---|---|
| Its ranks depart after their last row | The shortest gap, and wrong whenever the host outlived its last word |
| They depart at the furthest step when the proof comes | Safe, but the rows that the others kept meanwhile would never be saved. It is left for when nothing knows the host's last word |
| Their last count, and their pace times the time until their end | Ranks that wait for the lost ones would lose, after a reboot of three minutes, the three minutes that follow it |
| **The steps that the quickest other rank takes in that time, and more if the lost ones had been ahead** | Chosen. A stall of 60 s then costs under 10 steps |

So `laggard gone` has no default for `--since`. `now` would give up for good what an operator who saw the crash could have kept, and `silence` would store a guess.

The count of steps stays a reckoning: ranks that never wait could speed up while they are unheard. No rule can exclude that. Take two runs in which a host is cut off and later lost, and whose ranks in one of them go a hundred times faster
meanwhile. All that survives of the two is the same. The only bound is the ring's size, and a gap of two minutes of steps after every loss would give up the rule itself. Turning to ticks only hides the question.
What is known is that the host had ended before any saved step did. So the trace marks the departure as reckoned, readers say so, and the README has it as a limit. Ticks are exact.

**Wrong guesses.** A rank's age over its steps is no pace once a run has had ticks or a fast phase: one seed lost 33 s to a doubt of 17 s. The mean of its latest steps is no better just after such a phase: three
of 500 seeds then saved nothing more. Only the ratio of two ages at one step holds through every phase.
And a lost rank needs an entry among the trace's ends, since readers count those against its last list of whereabouts.

## Who knows the host

A leaf that starts after the loss has never heard of it, and salvage starts with no leaf at all. The root could read the placement from the log, but that lacks the time of the last word.
So a ledger notes the silent hosts that its census finds, in about 40 bytes each. A calm run has none.

A boot's identity proves nothing alone, since two hosts may have one name. An uptime that began after that name's last word does, and needs nothing stored.

## The last word

A record has the note only if one is saved, and while saving waits none is. A host with no unsaved row was therefore unknown to `close`, and to a leaf that had moved.

| Option | Verdict |
|---|---|
| The root saves a record without steps once a host has been silent for some seconds | It takes from the budget at each outage, knows only eight hosts, and only what their present leaf knows |
| Each host's name and ranks are saved when it is first heard | The placement has that already. Without the last word, every later step stays in doubt |
| **Each holder seals the last word in its heard segment, even without rows** | Chosen. Heirs have it too, and those segments already reach the stores, the next leaf and `close` |

The word counts the program's steps, also in ticks, so it holds under any schedule.

About one fresh seed in 400 of `simulation --rebooted` failed. These were the causes.

| Seeds | Showed as | Cause |
|---|---|---|
| 40408, 41391, 2002234 | The run does not end | The last word was dropped on the way from ticks to steps, or with a leaf |
| 41155, 41824 | The same | The root began a census in the very call that changed its plan. The task went out with the old plan, and was dropped |
| 11204, 3000437 | The gap is too long | The age was that of the last row that had come, and the count that of the last step recorded or given up. The pace was also applied twice |
| 10330, 4002394 | The same | The lost ranks were compared with the slowest other rank, or with one rank's age and another's step |
| 2001811 | A rank is absent from a step that it recorded | A proof was dated before the run had its clock, and the furthest rank was taken while none was heard |
| 10834, 30031, 897100042, 4002247, 2001049 | Various | The checker. It left out the lost ranks' lead, blamed them for a hung rank's gap, and took the window that leads back to steps for a tick |

Then 3,250 fresh seeds had three failures. Two were a slip in the mended checker. The third is open: see [a death that only a copy had heard of](bugs/lost_host_dates_an_earlier_death_too_late.md).

A further 750 had [one that has no lost host](bugs/step_after_the_way_back_is_no_part_of_a_life.md).

The new segments changed a race in `Ticks.AfterAGapBeginAfterTheEndOfARankThatHadNone`, which had passed by luck. The kept segment of a rank that had departed still said that it kept its steps, and so
forbade the others ticks for good. To ignore that when the segment was read made salvage change its schedule for ever, since each new leaf reads it before it has the roll. The leaf now ignores it when it reports, and the root goes by leaves that know the roll.

## Room

| Option | Verdict |
|---|---|
| Each host seals only the first steps that fit a cap | Whole windows, but at 32,768 ranks and 100 regions 1 GB holds 76 steps. A host that returns after a minute would find the others' rows gone |
| **The rings are the cap on the rows. A store takes one budget of them, and the rest goes to the job's own disk** | Chosen. No row is dropped, and a job cannot fill the stores that others share |
| An aggregator reads each block's pieces from the stores | Not built. It needs reads of ranges, and a round trip for each rank and block |
| **It keeps 40 MB in memory, and the rest in a temporary file** | Chosen. `close` did that already, and both now share the code |

Rows that `close` went without stay on the stores, within that cap, since the host may yet return or be proven gone. Those of a gap that is settled go as before.

## Figures

| | 1.4.1 | Now |
|---|---|---|
| Steps saved of 600, if one host is lost after 4 s and the operator says so | those before the loss | 556 |
| The same, if Slurm says so | | 554 |
| The same, if it has rebooted 5 s later | | 500 |
| Sealed rows on each store, with a budget of 10 MB | 102 MB, not shown | 31 MB, shown by `runs` |
| An aggregator of 520 ranks, with 2.3 GB sealed | 1.5 GB | 315 to 427 MB |

That aggregator takes 115 MB without a loss. At first it took 455 to 501 MB, though it held only 96 MB of segments. A host's file was 95 MB here, and was in memory whole when it was read, again when it
was named, and twice more for each store that it was offered to. Cutting files into segments of 2 MiB gave 368 MB in one run. Holding 40 MB in place of 96 then gave 315 MB, and 427 MB on cores that were
badly overloaded. With long blocks it was 368 MB. Of that, 200 MB are there before anything is sealed, mostly the others' lead in the leaf. What load adds was not found.

One aggregator of 8,192 ranks and 40 regions took 581 MB, with 1,300 steps unsaved and 2.6 GB on disk. That was a single run on three busy cores, in which no block was saved, and before long blocks.

**Found by fresh seeds.** A long step that was under way at the last word counted in full against the doubt, and a proof that came in ticks counted no steps. Both stored a rank as absent from
a step that it had recorded. A leaf that cut its tile anew forgot the host's last word, so a boot proved nothing and the run did not end. Each has a seed among the tests.

**What it deleted.** Salvage's own temporary file, and every segment's second copy in an aggregator's memory.

**What it costs.** A census lists silent ranks, which is nothing in a calm run. A proof takes up to two records without steps. After it, the ledger's sum of rings is taken on trust once.
An aggregator needs room in `/tmp` for its ranks' sealed rows, and if that is full they stay in memory, since they may be the only copy.
