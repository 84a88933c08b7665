# On a busy host, a rank's spell of fourfold work got no finding

**Found by** A check of ordinary MPI programs, which failed now and then on a busy machine.

**How it showed** The report told only of lost cores, or of imbalance that grows. The traces' values were right.

**Cause** In ticks a slow rank takes little more of each tick, while its peers take far less, so the spell was not plain.
Small leads from lost cores drew it out past half of the run. If it was found, it passed for a rest of the lost cores, since
it was compared with all of their time.

**Fix** A plain spell allows for the peers' pace, and ignores small leads. It is compared with what was lost during its own
steps. Much interference rules out growth that no region's regrids confirm.

In nine further runs beside three busy loops, eight name the rank, where four did. Seventeen healthy ones got no new finding.
[One kind remains](own_lost_core_hides_a_spell.md).

**Test** `tests/bugs/report/lost_cores_hide_a_spell.py`, which failed before.
