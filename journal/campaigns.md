# One answer for a chain of jobs

## The problem

Three chained LAMMPS jobs became three unrelated traces. Joining them by export and replay lost the clock, and called ticks steps. No report could say whether a host was slow or had more work, though a chain of jobs
often holds that very experiment: the same host with other ranks.

## Where to join

| Option | For | Against |
|---|---|---|
| One virtual trace over all the logs | Every reader works unchanged, and a faint cause gains from all the steps | A trace has one number of ranks and one placement, and every detector relies on that. Rank 7 is another machine in each job, so a slow host would look like load that moves |
| Explain each job alone, and match the findings | Any shapes can be mixed, and only one report is in memory at a time | A cause too faint for any one job is missed. A finding's first sentence has its job's own steps |

Only the second was built, so there are no figures for the first. It cannot answer the question about hosts at all.

## Matching

Two findings have one cause if they are of one family of kinds, and either on the same hardware or in the same work. Hardware is whole hosts by name, or else a host's name with a rank's place on it, which stands for a core or a device.
Work is the region's name and the ranks. A finding must be like *all* earlier ones of a cause in the same one of those two ways. Otherwise a heavy rank that once ran on a slow host would chain the two causes together.

If a cause stays with a host while the ranks change, the host is at fault, even without counts. If it stays with the ranks on other hosts, no host is listed. Between jobs of different sizes the same part of a
problem has other rank numbers, so ranks count as changed only if they also differ after scaling.

## Wrong guesses

- Regions were first required to match for every kind. Three real MPI jobs beside a compiler then had two findings of a taken core for the same ranks, of 0.40 to 1.13 s and 0.48 to 0.86 s.
  A core is taken in whatever region runs. Without the region they are one finding, of 0.88 to 1.99 s.
- The campaign's steps were the span of its first and last jobs' steps. With a first and a last job that had saved nothing, that came to 0 of 100 steps.
- A whole finding was taken to follow either its hosts or its ranks. But a slow host and equally heavy ranks are one finding, so sound hosts were listed for `--exclude`. Each host of a finding is now judged by itself.
- A finding's first sentence was cut from its text at a full stop, which a region's name can hold. The writer of the text now hands that sentence over.

## Steps done twice

What a job does after its last step is stored as one more step. The first rule left it out only if no other step was redone, which counted a last checkpoint as waste and missed a single redone step.
Now the last stored step counts if it does at least half the work of one of the three before it, region by region.

A step that the program gave no label has its own number for one. So a later job whose labels all equal their steps says nothing, and the report says that it does not know, where it would otherwise call every
earlier step redone. The price is that a true restart from step 0 is not counted either. In the guide's three real jobs, which repeat steps 40 to 59, it counts 20.

## Two real chains

Each ran once at f2af03ed, with four ranks on four cores that compilers also used.

| Chain | Right | Short of the aim |
|---|---|---|
| Three jobs of `examples/slab.lammps`, each from the last one's restart file, with 100 steps done twice | The first finding has ranks 0-1 in `PairLJCut::compute`, in 3 of 3 jobs. LAMMPS's own logs have the slowest rank's pair time at 2.5 to 3 times the mean | Its saving is as wide as 16% to 46%. Rank 0 of job 1 is a further finding, of the same cause |
| `examples/train.py --problem long` under torchrun, with rank 1 made to fail twice | Three traces. Rank 2 is overloaded, and rank 1 died first in both failed attempts | Rank 2's finding is in only 2 of 3 jobs, and comes after the lost cores |

Neither program labels its steps, and both reports said that they could not count those done twice.

## What a trace says of its run

A folder of traces gave no sign of which command, job or settings each was of. There were three places for that text.

| Place | Verdict |
|---|---|
| In the header | Not built. Every task of the tree and every copy of the header would repeat up to 4 kB |
| Beside the header, in the first record | Built first. A store rebuilds a damaged first record from a later copy of the header, and proves it by the checksum, so the repair had to know of the text too |
| In the first block, and in the end | Chosen. No repair changes. A run whose first record after the header is a gap shows its tags only once it has ended |

The command was first stored by default. Traces are sent on, and commands hold tokens, so it now takes `--store-command`. Tags that are too long were first refused along with the tracer's other settings,
whose failure lets a batch job run untraced. They are now checked before anything starts, like a bad flag.

## What the port had to mend

The campaign was written before facts and estimates were told apart, and applied with two small conflicts. Its tests passed, and it was wrong in three ways.

| Was | Is |
|---|---|
| Its own sentence said "would save", and "at most" of a range's top | It shares the report's wording, and gives one saving |
| The headline gave estimated shares as facts | It shares the report's, with "probably" before them |
| A hang after a job's last step counted as a pause, and twice if it was a finding too | The pause begins at the job's end. A job that ended while it hung opens the report |

## Real chains

Each chain ran once, with four ranks on one shared machine. Neither raised an alert.

| Chain | Figure | By the program's own clock | In the report |
|---|---|---|---|
| Three jobs of `examples/slab.lammps`, of 2,000 steps each, joined by restart files | The jobs' times | 13.72, 11.38 and 10.59 s | 13.7, 11.4 and 10.6 s |
| | The cause | Ranks 0 and 1 hold the atoms | One finding: those ranks, in `PairLJCut::compute` |
| | The saving | 20.9 s, the maximum less the mean of Pair and Neigh | 18.5 to 21.9 s |
| torchrun with two restarts, each 20 steps back | The cause | Rank 2 loads for 60 ms, and the others for 40 | One finding: rank 2, 50% longer in loading data |
| | The saving | 3.6 s were planted | 2.97 to 3.65 s |
| | Steps done again | 40, in 2.69 s | 40, in 2.69 s |
| | Time between the loops | 10.25 s | 6.73 s of pauses and 3.53 s of set-up |
