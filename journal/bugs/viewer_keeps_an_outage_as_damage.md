# The live viewer keeps a report that it made during an outage

**Found by.** An independent test of the readers.

**How it showed.** The stores paused before the viewer had copied all of an open run, and the page asked meanwhile. After they were back, the report still said that no step had been saved, and the episodes and the order by slowness stayed wrong.

**Cause.** Once a poll has failed, the viewer refuses reads at once instead of waiting for each. That refusal was a plain error, which counts as damage, so results made without those blocks were kept. The fix of [outage_is_told_as_damage](outage_is_told_as_damage.md) had missed this one place.

**Fix.** The refusal is `format::Unanswered`, like every other silence of the stores. The other errors of the stores' client are about damage or a missing record. The cost: during an outage the viewer gives no report of a run that it has not copied whole, and says why.

**Test.** tests/bugs/readers/viewer_keeps_an_outage_as_damage.py.
