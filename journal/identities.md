# Names and identities

**Problem.** For the second time a name cost a trace. Two jobs with one `--run` and stores of their own wrote to one folder. The
second found a file of its run's name, took it for its own, said "wrote trace.lag" and deleted its stores. The first fix had
reserved names on long-lived stores, which mended one case and not the kind. So we listed every place where something that can
repeat was taken for an identity.

| Taken for an identity | Where | What could happen | Now |
|---|---|---|---|
| A run's name | Writing the trace | Another job's file counted as written, and the stores went | The header's identity is compared, also when the file is read back |
| A run's name | A reader that turns from the stores to the file | It showed another job's trace | The cluster file has the identity |
| A run's name | A root that goes on with a log | Kept rows were appended to another run | It refuses |
| A run's name | The folder `RUN.rows` | The next job deleted it, and `close` went on without a word | The folder has the job's identity, each host's rows have the run's, and `close` refuses if there are none |
| `NAME.launch2`, which was never reserved | Long-lived stores | A launch got the trace of a run that was given that name, or whose first launch had been removed | Such names come with `NAME` |
| A long name, cut short for `.launch2` | The same | Two jobs shared it | The identity stands in |
| A run's name | Aggregators that someone else runs | A second job was given the first's ended run | It is refused |
| A path's existence | `run`, after its coordinator was lost | It kept silent about an unfinished run | The identity is compared |
| A path | A store's folder | A store took another cluster's | [A digest of the secret](../docs/spec/log-protocol.md) |
| A launch's size | Launches without a name | Two that each lacked a rank made one trace | See below |
| The calendar | A ring's age | A jump reordered launches | The monotonic clock |
| The calendar | Sweeping old ring folders | A jump of an hour can sweep one that no supervisor has locked yet | Unchanged: that is the first second of a job, or one whose host is being revived |
| MPICH's port, Slurm's step | A launch's name | It can repeat within a job | Unchanged: a launch that has all its rings is closed, and a repeated rank opens a new one |
| An address | A supervisor, a role | Another job gets the port | Unchanged: links need the job's secret, and messages name their run |
| A host's name | The coordinator's list, the folders of kept rows | Two hosts of one name count as one | Unchanged: the ranks of one are reported as unheard |
| A process number | The application, the ranks | Reuse | Unchanged: the start time and the namespace were already compared |

## The run's identity

| Option | Verdict |
|---|---|
| Random digits in every name | Not built: users look a run up by the name that they gave |
| The checksum of the first record | Not built: two jobs of one name and size have the same first record |
| The job's secret | Not built: jobs on long-lived stores share it |
| 64 random bits beside the name | Chosen. It costs 19 bytes in the header and in each of its copies |

## Launches without a name

We had hoped to stop telling launches apart by their times. That needs something that all processes of a launch share and the
next launch's lack, and under a bare shell or `ssh` there is nothing: two loops in one script give the same parent, session
and variables. Refusing every second nameless launch of a size would have saved about 90 lines, and ended a documented use. So
times stay for those alone, with one more rule. A process joins no launch whose processes have all ended and began over a second
before it. The second is for short ranks that do not wait for each other. On one host the recorder applies the rule, by
the times of the forks, so that no agent ever sees both. Across hosts the coordinator does, before it starts an agent.

**What failed.** The simulated job gave its rings no times. With the new rule, a late host whose peers had already finished
became a second launch in 8 of 3,000 seeds.

## A launch after the last coordinator

With `run`, its standby and the coordinator all killed, a script's next launch was lost without a word.

| Option | Verdict |
|---|---|
| Hide the standby from whoever kills the others | Not built: it mends one way of killing |
| Let the recorder print a warning | Not built: it cannot tell a tracer that is gone from one that is late |
| Elect a coordinator among the hosts | Not built: the old one may only be cut off |
| Each host keeps the rows, and the last writes the trace | Chosen. It is the path of an abandoned run, and a duplicate does no harm |

The rings hold about 13 minutes, so the standby stays. Hosts now wait 30 minutes for such a launch, not one. In a batch job
they wait until its end, which removes them anyway.

Elsewhere they must leave some time, so the recorder warns after all. It can tell a tracer that is gone from one that is late: a supervisor
leaves a file in the ring folder, and holds a lock on that folder while it lives. That also covers hosts that were killed. It misses a launch
only if another job of the same user has swept the folder, an hour after its last change.

## Stores without a quorum

With one store down and another restarted, a job could save nothing, and got no file either. It now learns that from its
reservation, within 3 s, and starts stores of its own. If it happens later, the trace is completed on scratch stores, from what any
one store has and the kept rows. Those rows stay until the long-lived stores have them too.
