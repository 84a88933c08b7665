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

The count of steps stays a reckoning: ranks that never wait could speed up while they are unheard. No record of that exists, so the manual states it. Ticks are exact.

**Wrong guesses.** A rank's age over its steps is no pace once a run has had ticks or a fast phase: one seed lost 33 s to a doubt of 17 s. The mean of its latest steps is no better just after such a phase: three
of 500 seeds then saved nothing more. Only the ratio of two ages at one step holds through every phase.
And a lost rank needs an entry among the trace's ends, since readers count those against its last list of whereabouts.

## Who knows the host

A leaf that starts after the loss has never heard of it, and salvage starts with no leaf at all. The root could read the placement from the log, but that lacks the time of the last word.
So a ledger notes the silent hosts that its census finds, in about 40 bytes each. A calm run has none.

A boot's identity proves nothing alone, since two hosts may have one name. An uptime that began after that name's last word does, and needs nothing stored.

## Room

| Option | Verdict |
|---|---|
| Each host seals only the first steps that fit a cap | Whole windows, but at 32,768 ranks and 100 regions 1 GB holds 76 steps. A host that returns after a minute would find the others' rows gone |
| **The rings are the cap on the rows. A store takes one budget of them, and the rest goes to the job's own disk** | Chosen. No row is dropped, and a job cannot fill the stores that others share |
| An aggregator reads each block's pieces from the stores | Not built. It needs reads of ranges, and a round trip for each rank and block |
| **It keeps 96 MB in memory, and the rest in a temporary file** | Chosen. `close` did that already, and both now share the code |

Rows that `close` went without stay on the stores, within that cap, since the host may yet return or be proven gone. Those of a gap that is settled go as before.

## Figures

| | 1.4.1 | Now |
|---|---|---|
| Steps saved of 600, if one host is lost after 4 s and the operator says so | those before the loss | 556 |
| The same, if Slurm says so | | 554 |
| The same, if it has rebooted 5 s later | | 500 |
| Sealed rows on each store, with a budget of 10 MB | 102 MB, not shown | 31 MB, shown by `runs` |
| An aggregator of 520 ranks, with 2.3 GB sealed | 1.5 GB | 455 MB |

That aggregator takes 115 MB without a loss. It reads one host's file at a time, which is 95 MB here. It has not been measured at 8,192 ranks.

**Found by fresh seeds.** A long step that was under way at the last word counted in full against the doubt, and a proof that came in ticks counted no steps. Both stored a rank as absent from
a step that it had recorded. A leaf that cut its tile anew forgot the host's last word, so a boot proved nothing and the run did not end. Each has a seed among the tests.

**Open.** In about one fresh seed in 500 of `simulation --rebooted`, the gap is longer than the checker allows. In 10330 and 10834 the lost ranks led the others by about 10 s, which that bound leaves out.
In 11204 their pace is reckoned too high. 30031 and 897100042 are not examined.

About as often the run does not end by itself: 40408, 41155, 41391 and 41824. In the first the boot proved nothing, after ticks had changed back to steps. The others are not examined.
And [a host with no unsaved row](bugs/host_lost_with_no_unsaved_row_is_unknown_to_close.md) is unknown to `close`.

**What it deleted.** Salvage's own temporary file, and every segment's second copy in an aggregator's memory.

**What it costs.** A census lists silent ranks, which is nothing in a calm run. A proof takes up to two records without steps. After it, the ledger's sum of rings is taken on trust once.
An aggregator needs room in `/tmp` for its ranks' sealed rows, and if that is full they stay in memory, since they may be the only copy.

## Seen later

`salvage/aggregator_holds_all_sealed_rows` allows 500 MB. With the last change to the aggregator's memory it took 455 MB
once and 501 MB in CI, so that change did not remove the cause. The limit is unchanged, and the script is listed as open.
