# Running totals that begin anew with each epoch are read as the steps' own times

**Found by** an independent test of the readers, by a model.

**How it showed** Three epochs of 200 steps of 10 ms have a timer that is reset with each epoch. It rises in 597 of 599 steps. `replay` has no doubt, and makes a run of 603 s out of one of 6 s. `--times running` refuses the file.

**Cause** `check_none_is_running` clears a timer at its first fall, even where the file says that a new epoch begins. `take_differences` knows of no epochs either. This comes from reading the code.

**Fix** One class follows the timers for both the check and the differences. A fall as an epoch begins is a reset.

**Test** `tests/bugs/import/running_totals_of_each_epoch_pass_for_times.py`.
