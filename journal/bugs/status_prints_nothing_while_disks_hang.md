# While two stores' disks hang, `status --run NAME` prints nothing on standard output, with or without `--json`

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** It shows no store, no disk problem, no lag and no rings for as long as the hang lasts, and only says
that it cannot read the run. Trigger: the disks of two stores begin to hang between their vote for a record and its
commit mark, so that only the third store has that mark.

**Cause.** `status` opened the run's log for one line before it printed anything, and that threw after 5 s.

**Fix.** A log that cannot be read is one more line of the answer, and the field `log_problem`.

**Test.** `tests/bugs/stores/status_prints_nothing_while_disks_hang.py`.
