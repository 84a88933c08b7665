# Later launches when all of `run` has died

**Problem.** A logout kills `laggard run`, its standby and the coordinator, while the user's script goes on under `nohup`. If their host is a
login node, no supervisor is there to start another coordinator. A later launch then got no roles, and was traced only as far as its rings held:
[555 of 1,500 steps](bugs/later_launch_without_runs_host.md) with small ones.

We had put this off as needing an election among the hosts, and copies of the coordinator's notes. It needs neither.

## Knowing that it is dead

Two coordinators at once could give one number, and so one folder and identity, to different launches, or each take half of one.

| Option | Verdict |
|---|---|
| Take over after a silence, with a vote of three hosts | A coordinator that was only paused or cut off comes back, and each of its decisions would need fencing. Today such a cut costs only time |
| Take over when its port refuses | It does that between restarts too, for ever longer if it keeps crashing |
| A port at which every process listens that could start one (chosen) | A refusal then means that none ever will |

That is the *lifeline*. Nobody accepts from it. The watcher's one connection waits in a holder's queue, and the kernel resets it when that holder dies, so there is no
polling across the network. A refusal counts only after a connection has once succeeded, since a firewall may refuse too.

A login node that loses power refuses nothing, and needs no successor either: the script that would start later launches has gone with it.

## What the successor must know

| Option | Verdict |
|---|---|
| Copy every note to the heir | A note lists a launch's hosts, up to 12,288 of them, and each must arrive before any host hears of the launch |
| Run the coordinator inside the heir's supervisor | Both would have a supervisor for each launch, at one address |
| A *stand-in* that takes over nothing (chosen) | Running launches already end without a coordinator. It needs only the job's settings, once |

The hosts tell it which numbers are taken and which of their ring folders are settled, so it has no state to lose, and is simply started again if it dies.
The job's settings held the user's whole environment, to recognise inherited names. Since they now cross the network, they hold checksums.

A stand-in cannot see the application end. So its launches end as they would with no coordinator, 30 s after their last process, and its answers keep no host from leaving.

With it the same test saves 1,500 steps of 1,500.

## Limits

A job has one heir, and it is not replaced. A second would bring back the question of the first table, since a host that is silent may return. If the
heir's host is lost as well as all of `run`, later launches are rescued from their rings, as before.
