# A rank's spell of overload is missed if it loses its core at about that time

**Found by** A test of the fix for [spells on busy hosts](lost_cores_hide_a_spell.md).

**How it showed** In 2 of 17 runs on a busy host, the report told only of the lost core.

**Cause** In the one that was followed, the lost core and the spell make one long stretch, which the exact series no longer
shows as rare.

**Still open** No further fix was tried.

**Test** `tests/bugs/report/own_lost_core_hides_a_spell.py`, which is expected to fail.
