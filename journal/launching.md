# Starting a tracer beside a job

**Problem.** `laggard run -- srun ...` must put an agent on every host, keep aggregators off the
application's cores where it can, and have every whole step in the trace when the job is cut off.
It knows only a command line, which may be a script.

## Reaching the hosts

| Option | Why not |
|---|---|
| Wrap each rank, and let the first on a host start the agent | It means finding the program among the launcher's options, and the agent dies with the application, just when its rows are needed |
| Let the recorder start the agent | A fork inside an MPI process, and the same death |
| A second launch, one process a host (chosen) | It needs a shared folder, and a table of the options by which `mpirun` chooses hosts |

The application starts at once and its rings buffer the wait. That allows the roles to be placed
late: the first rings give the true rank count, and a host without rings half a second later is
spare. No `-n`, `--nodes` or mapping is ever parsed.

**One spare host.** At first it took every aggregator, so losing it ended saving. Treating it as no
spare would move all coding beside the application, and a true standby needs a new state in the
tree. Nodes are dealt to aggregators in order, though, so the spare now gets up to 16 and one more
runs on an application host: it has no tile up to 15, and about a seventeenth of them beyond. With
32,768 ranks on one machine, killing the 16 and a store cost no window. Saving resumed after about
7 s, because the survivor heard so few others that it stepped down once.

## Who writes the trace

The first design had `run` end the run and write the file. We then watched a job reach its limit on
Debian's Slurm 22.05. Every process of every step got SIGTERM in the same second, the script's shell
died of it, and a side step that trapped the signal lived for the full 30 s of `KillWait`. Where
Slurm tracks processes by cgroup, we expect the script's death to take `run` with it; our test
cluster does not use cgroups, so the test kills `run` itself at that moment.

So the hosts must need nobody. Their roles run with signals blocked, which also gives a clean exit
one meaning: the run has ended. [Who runs what](who-runs-what.md) tells how the hosts first settled
things through notice files, and why they now have a protocol.

**A wrong guess: that telling the root to end is enough.** An application that ignored SIGTERM kept
sending rows, the root waited for a quiet moment that never came, and it saved tiny blocks for ever.
The root now fixes the run's length 3.5 s after it is told. Such a trace is written 22 s after the
signal.

## Ports

A role must get the same port after a restart, while other clusters start on the same machine.
Choosing a free port and closing it leaves a race, and passing a listening socket down would make a
dead role look alive to its peers. The supervisor instead holds a socket that is bound with
`SO_REUSEADDR` and never listens. Linux gives that port to nobody else who asks for a free one, the
role can listen on it, and connections are refused while the role is down.

## Leaving nothing behind

Roles get `PR_SET_PDEATHSIG`, so they die with their supervisor. Shared memory does not, so whoever
next gets the ring folder's lock takes it over or removes it. Slurm's SIGKILL leaves nobody, so each
run also removes the user's unlocked ring folders that are over an hour old.

## What the tests found

- CLI11 splits an argument such as `[a,b]` in two, even after `--`. The command is now taken from the
  raw command line.
- A host that could not take part exited, and the application's rings stayed behind on it. It now
  reports its trouble and stays to sweep.
- With 10,000 agents, the supervisor never heard that the run had ended. The agents exited together,
  restarting them all kept it busy for longer than aggregators stay, and so on for ever. It now
  restarts eight at a time, and asks the stores as well.
- Paced producers were given 0.1 ms for each ring to be made, and at 32,768 ranks began 5.1 s behind.
  They now agree on the start once all rings exist.
