# An ended run vanishes after one lost disk, if an earlier job had asked for its name in vain

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A job reserved a name on store 2 alone, while the others were paused. A later job saved 80 steps under
that name on stores 0 and 1, while store 2 was down. Store 1 lost its disk, and all three started, store 0 last. `runs`
then showed no run and no problem. The one copy left was `runs/tide.*.aside` on store 0.

**Cause** `Replica::owe` in src/store/replica.cc lets the empty store copy store 2's reservation before it has heard
store 0. `Replica::peers_agree_on_another_run` then counts that one reservation twice, and store 0 sets its log aside.

**Fix** A store takes over a reservation only once both peers have confirmed it, and only if neither has a record of
that name. If one store is restored from a backup and another is emptied at once, the backup's run now always wins over
the reservation, so nothing is set aside.

**Test** `tests/bugs/stores/stale_reservation_displaces_a_saved_run.py`.
