# A finding compared ranks with a dead one

**Found by** An independent test of the report, by a model.

**How it showed** It said "against 18.0 ms for the others", where the only other took 15.2 ms.

**Cause** Only findings of overload ended with the last of their peers. Lasting differences went on, against stand-in values.

**Fix** They end there too.

**Test** `tests/bugs/report/peers_time_after_deaths_is_wrong.py`.
