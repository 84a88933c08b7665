# A rank's spell of overload is missed if it loses its core at about that time

**Found by** A test of the fix for [spells on busy hosts](lost_cores_hide_a_spell.md).

**How it showed** In 2 of 17 runs on a busy host, the report told only of the lost core.

**Cause** In the one that was followed, the lost core and the spell make one long stretch, which the exact series no longer
shows as rare.

**Fix** The time off the core was already taken out before the search, but the scheduler's counts covered only part of it. A lost core stretches all of a rank's regions alike, though.
So for a rank that lost its core, a region counts as more work where it has twice its share of that rank's work, as the peers divide theirs. In the kept trace,
`solve_pressure` went from 1.1 times `pack_halo` to between 2.2 and 4.5 times.

**Test** `tests/bugs/report/own_lost_core_hides_a_spell.py`.
