# An early finisher's last work still turns a run to ticks if the others' steps get quicker without it

**Found by** an independent test of the readers, by a model.

**How it showed** Four ranks take 40 steps of 35 ms together, since rank 3 is the slowest. It then works for 4 s and finishes, and the others go on at 20 ms. The first 10 s are saved as ticks, with those 40 equal steps. On a busy host, 2 runs of 3 did so without any planted change of pace.

**Cause** `left_early` in steps_or_ticks.cc needs its usual step to be within 10% of the others' latest, and not of theirs at that time. This comes from reading the code.

**Fix** A finished rank's last work counts as one long step. If that explains the others' lead, it has finished early, whatever their pace is since.

**Test** `tests/bugs/ticks/slow_early_finisher_turns_to_ticks.py`.
