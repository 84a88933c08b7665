# Who runs what

**Problem.** The stores and the tree held through 2,080 random faults, but 15 of 43 scenarios of
`laggard run` on five hosts failed, and one job got another job's trace. All the failures were in the
launcher. It was a second distributed protocol, of notice files in the shared folder, which the
simulation never saw. Any host could post "dismissed" and so end the run for all. Aggregators had fixed
addresses. The folder that carried the notices was also the one that filled up or hung.

## Where the assignment lives

We weighed these on paper and built only the last, so there are no numbers for the others.

| Option | Why not |
|---|---|
| Mend the notices, fault by fault | A full or hung folder still stops everything, and nothing can simulate it |
| Records in the run's log | The log cannot be written just when it is needed: with one store lost and another restarted there is no quorum until the first is replaced |
| In the root's plan | With every aggregator lost there is no root to replace them |
| Consensus among the supervisors | A second Paxos, with its own changes of membership, for decisions that need not be unique |
| A value that merges, passed on by gossip (chosen) | Two hosts may briefly fill one place |

The last is enough because the log protocol already fences a replaced store and a deposed root. The
one thing that it cannot survive is two empty stores at once. The old launcher could cause that: it
asked only whether the other two stores answered, not whether they were filled. A replacement now
waits for both other stores' hosts to name it as the only one. If two are ever accepted at the same
moment, each that has not started is withdrawn, and the hosts decide afresh.

Agents and aggregators could have learnt of moves from the plan. But when all that they know are
gone they need their supervisor anyway, so restarting them is the only mechanism. It costs one
failover for each move, about 2 s in the simulation.

## The end of a run

Waiting longer for the stores cannot be the answer, because a job's time is paid for. Instead the
rings, which already hold every unsaved row, are copied to disk, and go through fresh local stores
that start from a copy of the log. One path then serves a full folder, a hung folder, lost stores and a
host that is cut off, and `laggard close --rows` is that same path. In those scenarios `run` returned 34 to
37 s after the application with every step, when it abandoned the run at 32 s. It now does so at 30 s.

The usual case of a dead node takes this path too, and whole rings would be 25 GB at the base size. So
the copies have holes where rows were already saved.

## What the simulation found

It found two faults of the design in its first 300 whole jobs, after real processes had passed every
scenario that concerned the launcher.

- **A second store on the last spare host.** Hosts were ranked by their number of stores and then by being
  spare. With one busy host, the last spare got two stores, and losing it stopped saving. A spare host now never
  gets two.
- **A wrong guess: that a dead host can be told from one that is cut off.** To spare the copying after a
  node's death, the root was told to give up on silent ranks if the others were at most two steps
  ahead of them, as they would be in a collective. When every rank was cut off nobody was ahead, and
  the trace ended after 12 of 20 steps with no mark. The root is now told to end only while it hears
  every rank, or when the job is about to be killed.

It missed one that real processes showed on a busy machine, in the second run of the 43 scenarios. The
trace was copied as soon as one store held the run's end, and the copy came from the other two, so it had every
step and no end. The simulation's stand-in for the copying had waited for the end. It now checks the
disks at that moment, which failed 14 of 50 jobs until two stores were required.

The independent check found another. When a spare host dies with its daemon, Open MPI sends SIGTERM to
all the others. A host that later took over a store asked at once whether all that it could hear had
been terminated, before it had ever heard the coordinator, and ended the trace at 1,854 of 3,186 steps.
The simulation had never signalled a busy host. Now a new watcher listens before it concludes anything, a
launcher's signal is told from the batch system's, and a host forgets one that `run` did not get too.

One seed in 100,000 left a store's place empty for good. A replacement was cut off before it had filled, and was replaced in turn.
On its return it still claimed the place, and retired its successor. That one was restarted again and again, and answered just often
enough never to be missed. A store now counts as silent if any store names a later one in its place. Asking only the store itself
failed, since it starts each time without knowing.

Another seed in 100,000 had two replacements at once. One host accepted a place and was cut off before it could say so, and another
accepted the place of that host's store. Neither could start, and no store could be replaced again, which we had thought too rare to matter.
Letting the lower place win would wait for ever if the winner's host died, so both are withdrawn. At first each supervisor withdrew its
own, and not after a restart, when it could no longer tell whether it had started and retired the old store. With both restarted or lost,
the two blocked each other in 7 of 30 simulated tries.

| Option | Why not |
|---|---|
| Note beside the rings that it has not started | That write may fail, and it does not help when both hosts are lost |
| Withdraw after a time | One that has started may only be slow |
| Put "it may start" in the assignment, and wait until both other stores' hosts know that (chosen) | One more round of messages. A store's former host that has not heard of its own replacement could withdraw one too late, which costs as much as losing that host |

Two other failures were the checker's. It expected rows from a host that had drawn no rank, and from
hosts that had ended the run properly while the coordinator was cut off.
A third was the stand-in's for the copying. The host of all three stores was cut off 0.1 s after they had saved the end, and the
stand-in waited for them for ever. The real copy comes from their folders after 5 s, which `outcome_test.cc` now shows.

## A run's name

| Option | Why not |
|---|---|
| A random identity as the log's name, with the given name as a label | Every reader would have to resolve labels, and a job array's label is ambiguous for ever |
| A first record that reserves the name | The header needs the rank count, which is not known before the application starts |
| A promise that a store gives only once (chosen) | A job that records nothing still uses up its name |

## Threads

Four ranks took 75 threads, 48 of them the idle pools of three stores, and `ulimit -u 64` counts
threads. Pools now grow on demand, and numeric addresses skip the resolver and its thread.

## A coordinator's successor

Once it had assigned a launch the coordinator was not restarted, since a fresh one would give the script's next launch
the number 1 again. Every later launch was then lost.

| Option | Why not |
|---|---|
| Ask the hosts what they know | The only host that heard of a launch may be cut off, and two launches then get one number |
| A file in the working folder | That is the disk that may be full or hang |
| Notes in a file in the memory of `run`, written before any host is told (chosen) | They die with `run`, but then nobody would start a successor |

A note may be out of date, because assignments merge. The simulation kills and restarts the coordinator among its other faults.

`run` first gave up after eight quick deaths, because each coordinator runs the hosts' launcher again. It now waits twice as long
each time instead, and tries once more when the application ends. With `run` dead as well, later launches were still lost.

| Option | Why not |
|---|---|
| The hosts elect a coordinator | It would have neither the notes nor the application's process, and hosts leave a minute after their last launch |
| Hosts keep such launches' rows on disk | The rings hold 13 minutes |
| A standby that sleeps until `run` dies (chosen) | A third process. Killing all three at once still stops the tracer, which is how a user would ask for that |

A note that could not be written was dropped without a word, as g++ 16's warning of an unused result showed. The user is now told.

## Hosts that never left

One `laggard host` was found alive 40 minutes after its long-lived stores had gone. Losing the stores did not repeat that in six
combinations with kills and a removed folder: all left within 87 s. Reading for waits without a bound found four, and we do not know
which it was. The first is likeliest, since launches on long-lived stores then ran out of ports.

| The wait | Now |
|---|---|
| The coordinator waited for ever for a launch that no host had ports for, and its answers kept the hosts | It gives up 42 s after the application, and says why |
| Hosts left only if they heard nobody, so two that could not end the run kept each other | They need word of the coordinator or of a running process |
| An application that nobody waits for, once `run` is dead, still takes signals | Its state is read from `/proc` |
| A supervisor that could not start was tried again for ever | For 30 minutes |

## The order of launches

Launches were numbered as they were heard of, and a test had been made to wait between them. Worse, two
of one size and without a name could be paired wrongly if both came before the tracer was up.

| Option | Why not |
|---|---|
| A counter in the shared folder | The recorder would touch a disk that may hang |
| The hosts' calendars | They were up to 20 minutes apart in our own checks |
| Wait a fixed time for earlier launches | It delays every run on one host, and is too short on a busy machine |
| Each host's own clock, set against the coordinator's by its quickest hello, and a roll call (chosen) | Two launches closer than a message's delay may still swap, as may one on a host that is silent for 1.5 s |

Scripts of five launches on random pairs of hosts then failed 5 of 5 times under MPICH, and never under Slurm or Open MPI.
MPICH's variables do not name a launch, so a host that had rank 0 of one and rank 1 of the next put both in one folder, and the trace
mixed them without a word. Naming the folder after the host's own proxy would split a launch that lists a host twice. The
name is now the port of `mpiexec`, from the proxy's command line. Intel MPI has no such port on that command line, but sets `I_MPI_HYDRA_UUID`.

## Launches without a name

Under a launcher that offers no name, two launches of two ranks on swapped hosts gave two wrong traces, with status 0.

| Option | Why not |
|---|---|
| The ranks agree on a number in `MPI_Init` | It hangs if one executable of the launch is not traced, and does nothing for programs without MPI |
| The preloaded library stamps each process's variables | Nothing tells which ancestor is the launcher |
| A process takes a new folder if all earlier ones have ended | It splits a launch of short processes that do not wait for each other, and misses launches side by side |
| Sort single rings by rank and time in the coordinator | It needs several folders for one agent, and launches side by side still cannot be told apart |
| Close a launch's folders once it is whole, and refuse what may have mixed before that (chosen) | Nameless launches of one size that overlap within 5 s of their starts get no trace, even if they did not mix |

Whether two processes were alive together must rest on evidence. A killed one looks alive for up to a second, and so would
overlap the script's next launch. We first got that wrong for freed rings, which a restarted supervisor took for processes that
were alive now. An independent check found it: one kill cost the running launch its trace.

In 4,000 simulated scripts of six launches, a fifth of them side by side and a sixth lacking a rank, 33 traces mixed. In each, two
launches of two ranks had both lost a different one. That looks exactly like one launch whose ranks take turns, and remains.
Ranks that wait for each other end no step in such a launch.

## Rows and the end of a batch job

A host kept its rows only when the run was abandoned, or after 15 s of hearing nobody, and `run` returned at about 35 s.
A host that was cut off 25 s after the application therefore died with its rows. Hosts now keep them 15 s into the ending.
We first kept the rule of hearing nobody beside that, and a new check failed 5 of 500 simulated jobs: a host with two of
the three stores never counts as alone. The coordinator's silence replaced it. That leaves hosts that hang, for which `run`
waits in a batch job. The price is 20 s more of the allocation when a node with ranks is really dead.

The new test then found a loss in its second run. A trace counted as whole unless its very last window was `missing`. When one
rank had died a step before another, that window said `process_died`, and the kept rows of the steps before it were removed.
Now the kept rings must cover every rank, unless the run finished.

A host that stayed stopped for all that time still kept its rows, in one try on Slurm 22.05 without cgroups: the job's end sent it
SIGCONT, and it found the coordinator long silent. We do not count on that.
