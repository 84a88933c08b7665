# One rank's output after the others had finished was booked as the work of all

**Found by** An independent test of the clients.

**How it showed** Three of four ranks were idle for half of the run, and the headline gave 95% work. It showed in about half of the runs.

**Cause** If a part of the run began just at the departure, its account was of the ranks that still ran, and was added as if it were of all.

**Fix** Each part's account is scaled to the run's ranks, and the rest of it is time after finishing.

**Test** `Answers.RanksThatFinishJustWhereAPartBeginsAreIdleInIt`, and `tests/bugs/report/final_output_counts_as_work_of_all.py`.
