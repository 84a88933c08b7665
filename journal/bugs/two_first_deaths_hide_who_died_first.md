# Two first deaths hid who died first

**Found by** An independent test of large runs, by a model.

**How it showed** Two ranks crashed together and thirty followed 0.12 s apart. None was called the first.

**Cause** Only the one earliest death was kept apart. The second began an event that took in each death within 200 ms of the one before.

**Fix** No event reaches across the first pause that proves an order. It costs one more entry for each region of the first ones.

**Test** `tests/bugs/report/two_first_deaths_hide_who_died_first.py`, and `Deaths.TheFirstOnesJoinNoneThatSurelyCameLater`.
