# Sites differ in their launchers and file systems

**The side step's options.** `srun` reads about eighty variables as options, and `sbatch` sets many
of them for the application. We began with a list of eight to unset, and each new kind of job found
one that it lacked: cores for a task, then GPUs. Now the side step drops every `SLURM_` and `SRUN_`
variable except the few that lead to the cluster and the job. Slurm's `--external-launcher` would
replace most of the options, but 22.05 lacks it and its manual says not to use it directly.

**`--export=NONE`** sets `SLURM_EXPORT_ENV`, so the application's `srun` dropped our variables. Changing
it to `ALL` would work, and would hand the ranks an environment that the user had asked to keep from
them. We turn it into a list of our names instead.

**Open MPI 5.** `mpirun` still takes `--enable-recovery`, but the same program called `prterun`
refuses it, and also refuses `--runtime-options=recoverable` unless the value is a word of its own.
Only running it showed either. A host file that is named in Open MPI's configuration files is still
not noticed. Always starting a second `mpirun` would catch that, at the price of a second launcher
for every run on a laptop; `run` names the ranks that it cannot hear instead.

**PALS** exists only on HPE's machines. Its options come from HPE's published command-line client and
from users' job scripts, and the tests use a stand-in. It tells a process its rank but not always the
number of ranks, so `run` adds up the command's `-n`.

**Flux.** `flux exec` goes around the scheduler, whereas `flux run` would hold a core on each node
and could keep the application from starting. We ran flux-core 0.88 inside a Slurm job on three hosts.

**Locks without `flock`.**

| Option | Fails when |
|---|---|
| Go on without a lock | Two stores are given one folder, which ruins it |
| A lock file made with `O_EXCL` | A store crashes: it could not restart without a person |
| A lease with a heartbeat | A store is paused for longer than the lease, and then writes |
| The host's name in a file, and an abstract socket on that host (chosen) | A crashed store is moved to another host: a person must remove the file |

**Files without hard links.** `link` is how a finished file takes its name without replacing another.
`renameat2` with `RENAME_NOREPLACE` would do the same, but NFS refuses it, and we expect no more of
file systems that lack links. So the name is claimed with `O_EXCL` and the draft is renamed over the claim.
