# Launches whose variables are the same

**Problem.** Processes are sorted into launches by what their launcher calls the launch. Two kinds of launch have no
name of their own: the attempts of an elastic job, and the helpers that ranks start.

## The attempts of torchrun

We had put `TORCHELASTIC_RESTART_COUNT` in the name, on the guess that an attempt's workers share it. They do not. Two
real agents of torchrun 2.14.1, of which one lost a worker, gave the second attempt's ranks the counts 1, 1, 0 and 0. An agent counts only
its own workers' failures, and no change of members. That attempt became two launches, each with 100 steps of 100 in gaps.

We read all that the agent hands its workers. Nothing in it names the attempt.

| Option | Verdict |
|---|---|
| `MASTER_PORT` | It was 38131 in both attempts, since the agents keep their store |
| Ask that store for the round | The recorder would speak a private protocol over the network, from inside the program |
| Drop the count, and go by the order of each rank's processes | Right while every rank records. But a rank that fails while it loads is a usual cause of a restart, and the next attempt's rank would take its empty place |
| Treat attempts as nameless launches | That rule waits for a pause of 1 or 1.5 s, and dates a process by its ring, which follows its start by as long as its imports take |
| Go by when the workers were started and ended (chosen) | It needs no pause and no word from torchrun |

An agent ends all its workers before it joins the next rendezvous, and all agents start theirs right after that. So the
workers of one attempt are all started before any ends, and those of the next after all have. One test follows, for
the recorder within a host and for the coordinator among hosts: a process is of a later attempt if one of the launch
had ended before it was started. The start is that of the furthest ancestor that has torchrun's variables, so a
wrapper that delays a rank splits nothing.

With the real agents, the two attempts now have 60 and 100 saved steps of four ranks, and no gap. Three real agents on three hosts, whose
counts were 1, 0, 0 and then 1, 0, 1, gave three traces: 60 saved steps, only gaps where one host's ranks failed before they recorded, and 100.
That run also showed that the short answer chose the attempt with the most steps, gaps included. It now counts saved ones. The simulation runs
240 attempts on changing hosts, 0.1 to 3 s apart, in about half of which a rank never records.

**Limit.** If one worker ends before another of its attempt has been started, the attempt is taken for two. It then had
no common step of more than those milliseconds.

## Helpers

A helper inherits every variable of the rank that starts it. If a shell between them has gone, it is no descendant
either. [Three](bugs/launches_of_one_name_mix.md) [earlier](bugs/background_helper_costs_the_trace.md)
[fixes](bugs/early_helper_costs_the_trace.md) each added a guess, from commands, executables and pauses, and
[the same program started at once](bugs/helper_of_the_same_program_costs_the_trace.md) defeated them all.

| Option | Verdict |
|---|---|
| A descriptor that children inherit | Python's `subprocess` closes it |
| A new variable | Adding one moves the environment under the threads that read it, and each launcher would have to pass it on |
| Count generations in `LAGGARD_LAUNCHES` | Rank 0 of some frameworks starts the other ranks, which would become a launch of their own |
| Leave there a digest of the launch and the rank, with the generation (chosen) | The variable exists already, so one pointer changes |

A process that finds its own launch and rank in the mark, from another process, is a helper. Its depth is part of what
a launch is claimed by, so it cannot take a rank's place however early it starts.

The older guesses stay. They also serve programs that a task's script starts side by side, and a helper that is given a
copy of the environment from before the mark, as `os.environ` is in Python.
