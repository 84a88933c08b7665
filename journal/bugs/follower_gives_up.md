# `--follow` exits if it starts during an outage, or with a time still to come

**Found by.** An independent test of the core.

**How it showed.** A follower that started while two stores were paused for 7 s failed, and so did `--steps 12s-15s`
at second 3.

**Cause.** The first reads were outside the loop that retries, and a time past the trace's end was an error.

**Fix.** Opening is inside the loop, and times are turned into steps as those are saved. Only stores that do not
answer are waited for, which is now a type of error of its own. Before, a wrong flag or a damaged record was retried
for 30 minutes too.

**Test.** `tests/bugs/readers/follower_gives_up.py`.
