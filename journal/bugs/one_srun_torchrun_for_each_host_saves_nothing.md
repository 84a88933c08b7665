# One srun torchrun for each host saves nothing

**Found by** An independent test of `laggard run`, by a model.

**How it showed** A torchrun job that is started with one `srun` for each host has no step saved: each host becomes a
launch of its own that lacks the other's ranks, so all steps of both traces are gaps.

**Cause** Without a run id, the launch took its name from SLURM_STEP_ID, and each host had another.

**Fix** The outer launcher's name is dropped if it started fewer torchruns than the job has. The launch is then
nameless, as under ssh, and its master and port still count. Never using the outer name would lose what tells two jobs
apart that each have one `srun`.

**Test** `launch/one_srun_torchrun_for_each_host_saves_nothing`, which fails without the fix.
