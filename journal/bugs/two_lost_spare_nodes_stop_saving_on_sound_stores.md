# Two lost spare nodes stop saving for good, though the long-lived stores are sound

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** A job on long-lived stores dropped its two idle nodes at once. All three stores served and all ranks'
hosts lived, but no aggregator was started again and nothing more was saved, 5 times of 5. Steps beyond the rings would
be lost. `run` said "no aggregator has two stores". Dropping one node costs nothing.

**Cause** A role is replaced only on the word of two of the three hosts that hold the stores' places. On long-lived
stores those places have no process, but still go to the spare hosts, beside all aggregators. The coordinator, which
lives, has no say, though no choice of an aggregator can make a trace wrong.

**Fix** The coordinator replaces silent aggregators by itself if fewer than two of those hosts are in touch, it hears no root, and two
stores say that none leads the run. The last keeps a coordinator that is merely cut off from moving anything.

**Left** That takes the coordinator. Saving resumes after about 15 s, as whenever all aggregators are lost.

**Test** `launch/two_lost_spare_nodes_stop_saving_on_sound_stores`.
