# A job that gives two idle nodes back saves nothing more

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** A job of five nodes, with ranks on three, dropped the other two with `scontrol update NodeList=`.
Saving and live reads stopped for the rest of the job, 5 times of 5. In a longer run 12,329 of 30,000 steps became a
`ring_full` gap. The stores' folders were sound on the shared disk. Dropping one node costs nothing. docs/running.md
lists two lost stores as a failure, but this is plain use, of which docs/cluster.md says "you need do nothing".

**Cause** Spare hosts take the stores first, and Slurm kills the tracer on dropped nodes with SIGKILL. A store is
replaced only while both others answer, and none is started again on its folder from another host.

**Fix** [All spare hosts together get one store](../saved-records-stay.md#where-a-jobs-own-stores-go). To start a lost store on its folder
from another host would need proof that the old one is dead, and a lock is none on NFS.

**Left** With a single busy host, two of the three stores have to be on spare ones. The steps that are then lost are a marked gap.

**Test** `launch/idle_nodes_given_back_stop_saving`.
