# A job that gives two idle nodes back saves nothing more

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** A job of five nodes, with ranks on three, dropped the other two with `scontrol update NodeList=`.
Saving and live reads stopped for the rest of the job, 5 times of 5. In a longer run 12,329 of 30,000 steps became a
`ring_full` gap. The stores' folders were sound on the shared disk. Dropping one node costs nothing. docs/running.md
lists two lost stores as a failure, but this is plain use, of which docs/cluster.md says "you need do nothing".

**Cause** Spare hosts take the stores first, and Slurm kills the tracer on dropped nodes with SIGKILL. A store is
replaced only while both others answer, and none is started again on its folder from another host.

**Still open** Neither way was built. On long-lived stores [saving resumes](two_lost_spare_nodes_stop_saving_on_sound_stores.md).

| Option | What it needs |
|---|---|
| Start a lost store on its folder from another host | A store that can change its address and keep its votes, and proof that the old one is dead. A lock is none on NFS, where a cut-off host's lapses, and two stores on one folder could save two logs |
| Put at most one store on spare hosts | Stores beside the ranks although the user has paid for spare hosts. The loss of two busy hosts would then take what it does not take today |

**Test** `launch/idle_nodes_given_back_stop_saving`, which is expected to fail.
