# A silent host has not finished

**Problem.** Six scripts lost a whole trace to one host that was late, paused or dead. In each, the coordinator reasoned
from the hosts that it had heard. A host that cannot speak cannot tell of its rings, so it was in no launch, and nobody
waited for it or started it again.

**The rule.** A host may have rows until it has looked at its rings after the command's end, and all of those are in
launches. `Coordinator::has_heard_all_hosts` says that this is so of every host that was launched.

## Starting a host again

| Option | Verdict |
|---|---|
| `laggard host` waits for the secret for ever | Not built. It mends one cause of many, and without a shared folder its processes would never leave |
| The launcher runs again, and starts a supervisor wherever there is none | Not built. One that arrives just after the job's end would leave a process and a folder behind |
| **It starts one wherever there is a ring folder that nobody holds** | Chosen. A recorder makes that folder, so a host that never joined is started once it has a rank |

Each try wakes every host and uses a step of Slurm's, so the pauses double from 2 s to 5 minutes. A new launch and the
command's end bring the next try forward. That left out [a spare host that never joined](bugs/spare_host_that_fails_to_start_stays_dead.md),
so the second option now holds while the command runs, and the third after that. A host that dies beside a calm launch is
[missed by its parent](bugs/dead_spare_tracer_waits_for_a_launchs_end.md).

## The end

| Option | Verdict |
|---|---|
| The job is not over until all have answered | Not built. The answer about the known launches would wait 55 s, and at a time limit it would never be printed |
| **Report what is known, and then wait** | Chosen. A host that wakes may tell of a further launch, which gets its roles on the hosts that are left |

A paused host finds the old word that the job is over in its socket. So a foreman gives that word only to a host whose
last hello it has.

**Cost.** A batch job that has lost any host, even a spare one, now ends 55 s after its command, and any other job 10 s
after. The traces of the known launches are written as early as before.

**Test.** `Coordinator.AwaitsAHostThatIsLateSilentOrDeadInAnyPhase` pauses or kills one of four hosts at any moment of
three launches. Its hosts run no roles, so it requires that all rows are on disk under the right launch when the job stops
waiting. The scripts check the traces.
Over 6,000 fresh seeds passed, each with and without crews.
