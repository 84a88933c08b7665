# A slow rank that ran on after the others had finished got "Load balance is 1.00"

**Found by** An independent test of the answers.

**How it showed** Seven independent ranks finished after 10 s and one after 16 s. The report said "99% work" and "No process or host stands
out", while `diff` gave a load balance of 0.67.

**Cause** Every tick is full on every rank that still runs. All means left finished ranks out, and no search looked at when ranks finish.

**Fix** The account is now over all ranks, and has a part `finished`, which the cost of the imbalance includes. The finding `runs_on` names
those that go on after the end that wastes most time. Load balance stays among the running ranks, says so, and is the same in `diff` and
with `--group`. A unit test that wanted no finding when half of the ranks finish early now wants this one alone.

**Test** `tests/bugs/report/free_running_slow_rank_unseen.py`, and `Answers.ARankThatRunsOnAloneIsTheFinding`.
