# Launches of one name on different hosts

**Problem.** The coordinator put a host's ring folder in the first launch of the same name and size. Two torchrun jobs
with one run id were saved crosswise, and an `mpiexec` that got the last one's port filled that one's empty place.

| Option | Verdict |
|---|---|
| Put `MASTER_ADDR` in the name | Not built. With a static rendezvous each host spells it in its own way, and the first often says `localhost`. One launch would be split |
| Put Slurm's step in the name | That is how one `srun` for each host [split a launch](bugs/one_srun_torchrun_for_each_host_saves_nothing.md) |
| Require one command | Not built. Coupled programs have several, and so have ranks with an argument of their own |
| **Keep the name, and weigh the other evidence** | Chosen. It is in `src/launch/protocol/evidence.h`. Earlier recorders leave less of it, and their launches are joined as before |

Two folders are of different launches if their masters are different hosts,
if they share their lowest or highest rank, or if one's
processes had ended before the launcher began to start the other's. 
Whole namesakes that began together on different hosts are refused, unless their masters, commands
or programs tell them apart.

**What failed.** An independent test of this change, by a model, broke three of its first rules:

| Rule | What it did | Script |
|---|---|---|
| Different masters suffice | Split a job whose hosts said `n0` and `ib-n0` | `master_with_two_names_splits_its_launch` |
| A launch with the same command comes first | Saved a wrapper's two rounds crosswise | `rounds_of_a_wrapper_are_saved_crosswise` |
| A program that is linked with MPI counts as an MPI's | Split one that never starts MPI, after a slow login | `slow_login_splits_a_launch_of_hydra` |

Their replacements split jobs too, since a step or a spelling only hints at a launch:
[different steps](bugs/idle_tasks_split_a_torchrun_job.md), and
[different spellings beside different commands](bugs/hosts_with_own_commands_split_a_torchrun_job.md).
The proof is the master's host, where only one job can have the port.

| How to know that host | Verdict |
|---|---|
| Compare the addresses that the names have | Not built. A host with two networks has two |
| Take rank 0's host | Not built. Two hosts without rank 0 could not be compared |
| **Look the name up among all addresses of the job's hosts** | Chosen. At first only the coordinator asked a name server, but [some names are known only to the ranks' hosts](bugs/unknown_name_of_a_master_splits_its_job.md) |

Nine scripts on torchrun passed once against the real one, which `TORCHRUN` names.

**What was left** then, a restarted coordinator and a repeated port of Hydra's, is in [origins-of-ranks](origins-of-ranks.md).

**Fresh seeds.** `AwaitsAHostThatIsLateSilentOrDeadInAnyPhase` passed 10,000, half of them with crews: `--gtest_shuffle --gtest_repeat=200`, from the
random seeds 41001 and 42001. Its hosts run no roles, so it shows that each launch has its own ranks and that their rows are kept, and writes no trace.
