# Telling the user during the run

**Problem.** With a rank of LAMMPS stopped for 40 s, releases up to 1.4.1 printed nothing and `status` exited with 0. A rank that was 67% slower had no finding until step 64 was saved.
The aim is a hang within 15 s and a slowdown of a tenth within 60 s, in 95 cases of 100, with at most one false alert in 100 hours that have checkpoints of up to 300 s.

The first version was written beside release 1.3 and [kept aside](../experiments/features-kept-aside/README.md). The next three sections are about it, and [the rest](#the-port) about what changed when it was ported.

## Who judges, and how an alert is told once

Only the chosen options were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who reads the rows | The leaves, from the slabs that they hold anyway | Agents would keep their history through a failover, but on every host's cores, and a host cannot see that it is the slow one |
| When is an alert told | At once, and it is saved afterwards | Telling only saved alerts makes "once" trivial. But a shared disk that hangs stops the job and the stores together |
| How does a new root know | Heartbeats carry the alerts and habits, and the coordinator sends back what it has told | The ledger would repeat the habits in every record, and a spent budget writes none |
| What is the same alert | The same kind and ranks at the same time | Two roots can give one number to different alerts, or two numbers to one |
| How does the coordinator hear | The root sends its status unasked | In a large run the coordinator asks every 10.24 s, which with 10 s of patience misses the aim |
| Where does the command's output go | Into a file in memory, cut at 4 kB | In the coordinator's own pipe, a zero byte means "finished", and a command that hangs would hide the coordinator's death |

## Hangs

Fifteen seconds for a hang and 300 s for a checkpoint cannot both be had from a clock. What differs is the place: a hang is mostly in a region that ranks pass through in every step,
and a checkpoint is not. So the leaves count passes, and anything off the routine gets ten minutes. The price is that a hang inside a checkpoint waits that long too.
A checkpoint inside an everyday region is told from a hang by the bytes that its process moves.

An unmodified MPI program of three ranks was run once in each of nine ways. A spin and a sleep in its usual function, a sleep in `main`, a sleep while the others polled, and a receive that nobody answered
were each told after 11 to 12 s, with the right rank and function. Four kinds of checkpoint of 18 s in a function of their own were not told.

The polling run showed a flaw. Its waiting ranks hovered around the limit of 5% work, so the hang could have been called over while its rank was still stuck. A hang now lasts while that rank stays.

In ticks, the first rule counted from the stuck rank's last call as soon as any other rank waited. So a farm's one long task was a hang, and a spare rank that had slept for 15 minutes was blamed for the next checkpoint.
The benchmark's program has neither; reading the rule found them, and two tests then did.

## Slowdowns

"A slowdown of a tenth" has two readings, and the benchmark plants both: the *job's* steps grow by a tenth, or only the *victims'* work does. Where ranks differ, the second may cost the job nothing.

These trials have 8 ranks in steps, and the same seeds, 1 to 200. Each cell has the job's slowdowns that were told within 60 s, of 100, and then the false alerts in 100 hours. *Spread* is that of the loads, which each regrid redraws in part.

| Rule | Spread 1% | 3% | 12% | Noise 5% |
|---|---|---|---|---|
| One scale: 1.5 times the largest rise of the last hour, and more where few were seen ([the code](../experiments/alerts-one-scale)) | 56, 0 | 15, 0 | 1, 23 | 40, 0 |
| Three scales: 5 standard deviations, and 1.3 times a rare rise | 74, 0 | 22, 2 | 4, 8 | 73, 0 |
| The same with 4 deviations, about the mean | 90, 0 | 44, 7 | 6, 21 | 89, 0 |
| A window of 42 s, 3 deviations and no margin | 98, 6 | 77, 65 | 12, 125 | 98, 12 |
| 3.5 deviations, 1.2 times the largest rise, and no step with a checkpoint | 94, 0 | 53, 8 | 6, 19 | 91, 0 |
| Chosen: 2.5 deviations, raised by the spread itself where few rises were seen | 96, 0 | 39, 2 | 1, 3 | 93, 0 |

Those seeds flattered the chosen rule: 100 fresh ones gave 88 for its 96. Taking a group's mean rise over the others' mean, in place of its median, then cut the false alerts of 200 hours at a spread of 3% from 6 to 2,
and found 369 of 400 for 365.

No row meets both aims at a spread of 3% or more, and we do not expect one to. With eight ranks and a spread of 12%, a rank must gain about a quarter to slow the job by a tenth. Among the "false" alerts were
ranks that regrids had made 42% and 70% slower for over a minute, while they held up the job. The times do not say which of the two it was. We chose few false alerts over many true ones, since a log that cries wolf is not read.

Comparing the means of hosts as well was the largest gain in a large job. At 2,048 ranks, of 20 slowdowns of the job, it took MITgcm's noise from 7 to 19, AMReX's from 16 to 20, and a spread of 12% from 1 to 11.
The same change made the doubt fall faster with the rises seen, and let a host's ranks share their noise, so those figures are not of the means alone.

Two things were not built. A regrid usually has a region, so the moments of regrids could be left out. And counts of cells would tell more work from less speed.

## The port

| What had changed meanwhile | What alerts do about it |
|---|---|
| A process has died only if its status says so | The patch called a rank of unknown status finished. It is now *ended*, and such a run's open hang stays open |
| A host can be proven gone | Its ranks have ended too, so the job is told of after 10 s and not ten minutes |
| Time can be undecided | A rank has no level while that is over 3% of its work. Otherwise a change in the tracer's verdict would be a slowdown |

### A recovery was a slowdown of the others

In ticks the slowest rank fills the tick. So when half of the ranks recover, the others' share of it grows, exactly as if they had turned slow. Steps show the difference, and ticks cannot. Three rules now stand in for the missing pace.

| Rule | What it was needed for |
|---|---|
| A leaf forgets its spans when a slowdown ends | Every slowdown that was found |
| In ticks, the highest level must grow, which means more waiting | A slowdown that was not found, or that a former leaf found |
| In ticks, a rank that was below the mean must pass every level that it has held | Six ranks of eight turn slow, which is not told, and then recover. With the first two rules that still blamed the other two |

At first the leaf kept the last 7 s before the recovery. Those could still be slow ones, and the false alert came back in steps.

### More slowdowns told

Nearly all misses at eight ranks had steps of under 0.25 s, where one stall adds 5% to a rank's span. Half of them were whole hosts. These figures are of ticks, with seeds 1 to 300 for the first two rows and 1 to 150 for the third.

| Change | Job 10% slower, of 100 | Victims 10% slower |
|---|---|---|
| As ported | 90 | 85 |
| A group's course is followed against the other ranks. Against the mean, half of the ranks rise by only 4.7% | 94 | 89 |
| Each side is the mean of the 10th to the 60th percentile, since stalls only add time | 99 | 98 |

Lowering the bar did as much (99 and 96 with a third of the doubt), but false alerts were already too many. The lowest half of the levels did no better, and cost a third of the findings under AMReX's noise.

### Fewer false ones

Nearly every false alert came at a run's first judged moment, and named scattered ranks. They had been picked for being high, so the spread of the rest seemed small.

| Change | False alerts at a spread of 3%, and of 12% |
|---|---|
| With the two changes above; 200 hours | 5 and 12 |
| Each further stretch of ranks adds as much doubt again | 4 and 6 |
| The doubt is larger at first, has a limit, and falls with the square root of the rises seen | 2 and 2 |
| The same on 500 other hours, with the next paragraph's bar | 6 and 14 |
| While few rises have been seen, a rise must be four times the ranks' inequality; the same 500 hours | 2 and 6 |

So the first 200 hours had flattered it twofold or more. The doubt's limit also lets a restless job be told of a rank that takes 2.5 times as long, where three times was not enough.

A tile of 2,048 ranks had one false alert in 150 hours at a spread of 3%, which would be ten in 100 hours of 32,768 ranks. Its first moments have no history, and 2.5 deviations are nothing among so many. The bar is now at least
what normal noise reaches among all of the job's ranks: 6 deviations at 32,768. We did not repeat that trial at this spread.

### A rack that fills whole tiles

With 128 ranks on a host, a tile is 16 hosts. A leaf compares its ranks only with each other, so a slow rack was never told. Each leaf now sends its middle rank's work, and the root runs the same detector on the tiles.
The mean would have let a tile that is half slow be named whole, perhaps before its leaf named the right half. With eight tiles of 64 ranks, 40 of 40 such slowdowns were told, in steps and in ticks, after 58 s at worst. They take longer because the root looks only once in a rest.

### Hangs that real runs showed

The benchmark's hangs were all told. Eight runs of a real program, which was stopped or stuck and then killed, led to three faults.

- A program with regions but no steps has no rows for two minutes, so nothing was routine. The leaves now read the standby's ticks meanwhile.
- The test for that failed too, since a region that filled 90% of each tick never counted as passed through. That would have hit any large, balanced job with one main region. A work region now also counts if it shares the tick with a wait.
- Slurm and the kernel wake a stopped rank just before it is killed. It joins the others, so the last places show no hang, and the report said only "may have hung". It now makes the finding from the alert.

An open alert does not prove that the run ended in it, since a recovery may find no room in the budget. So readers believe it only if the trace's last steps or places agree.

### What alerts cost

| Role | Added work |
|---|---|
| Recorder | None |
| Agent | One bit in a batch. It reads `/proc/PID/io` only for a process that has made no call for a beat, when it reads the scheduler's counts anyway. Not timed |
| Aggregators, at 8,192 ranks, 40 regions and 10 steps a second | 19.7, 20.6 and 23.7 ms a second for each 1,024 ranks, against 16.9, 17.4 and 18.0 with leaves that do not watch |

No role wakes more often. The leaves' 3 ms is 0.3% of one core for a tile, and three times what the cap on values was meant to allow. A profile shows why: adding the values up is next to nothing, and most of the time goes to order statistics
and to the hosts' means of every region, in each span of 2.56 s. Medians of a sample, and the hosts' regions only once there is a finding, should remove most of it. That was not built.

### Healthy real programs

Unmodified LAMMPS, GROMACS, Meep and OpenFOAM each ran three times for 125 s on an idle machine, and got no alert. That is weak evidence: it is 25 minutes of steady loads, with no regrid and no long checkpoint.

On a machine that was busy with compilers, a rival took a share of one of three LAMMPS ranks' cores for 75 s, and that was not told. The trace shows why: the ranks' levels swung by a fifth from the other load, and that rank was the slowest
for at most 35 s at a stretch. A stop in the same run was told after 13 s.

## Wrong guesses

- The measured timings were first borrowed whole, as each rank's work over its own median. But a rank of MITgcm on those shared machines is a third slower than its median for 32 steps in one case of a hundred,
  and the loads of LAMMPS and p4est move. Those are lasting slowdowns, and gave 5 to 37 alerts in 100 hours under the second rule. The benchmark's noise is now what a running median of 17 steps leaves; `--reach 1000` gives the rest back.
- A slowdown was said to be "mostly in checkpoint". One step of 300 s had counted as most of a window.
- The simulation dated a slowdown 28 s early. Its only earlier span held the first step, with the ranks' unequal starts.
- A sort of each rank's levels took 64% of the benchmark's time, which includes making the rows. Sorting all ranks at once on vectors made the whole three times as fast.
