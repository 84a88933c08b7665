# A restart soon after a restore forgets that open runs lack windows

**Found by** an independent test of the operator's tools, by a model.

**How it showed** Three stores with 200 unfinished runs and syncs of 50 ms were restored from backups, and restarted
with SIGTERM a second after `runs` showed them serving with nothing behind. `close` then ended a run with 64 of about
200 saved steps, with no warning and no mark. 5 of 5. docs/stores.md says that runs which were open are marked as
perhaps lacking windows. Unused reservations should lengthen that window like unfinished runs.

**Cause** `look_for_loss` (src/store/store.cc) sets `may_lack_records` in memory, and idle runs write it two at a time.
`Store::recovered` does not wait for that, so `Membership::wanted` clears `restored` and `blank` in the roster first.
After the restart nothing remembers the loss.

**Fix** The roster keeps `restored` and `blank` until every run's state has its mark. The store serves meanwhile.

**Test** `tests/bugs/stores/restart_after_a_restore_forgets_the_loss.py`.
