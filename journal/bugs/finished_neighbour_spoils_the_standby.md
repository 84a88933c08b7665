# Finished neighbour spoils the standby

**Found by** an independent test of the fixes to the standby, by a model.

**How it showed** A host is lost while one of its ranks is in a slow first step, and another of them has finished. The whole run is then a gap. Release 1.4.0 saves all of it up to the loss. It showed in four runs of six. In the others, only the tick of that rank's finish was lost.

**Cause** By reading: an agent leaves ended ranks out of the standby, though it seals nothing while another of its ranks runs.

**Fix** The standby has their ticks and their ends.

**Test** `ends/finished_neighbour_spoils_the_standby`.
