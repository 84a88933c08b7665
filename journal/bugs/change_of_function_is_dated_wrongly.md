# A change of function is dated wrongly

**Found by** an independent test of the clients, by a model.

**How it showed** An unmodified program changed the function before one MPI call every 100 steps. Findings blamed functions for
steps in which they never ran, such as 172-299 for 200-299, or 192-389. In some runs the load was said to move, or rank 0 to be
overloaded, though it had a third of rank 1's work in every step.

**Cause** Each rank's division of a stretch follows its few samples, so it changes seconds from the truth, and not when its peers'
does. `may_be_misplaced` weighs only an excess against the sampling error, and the dates pass for exact. This comes from reading
the code.

A spell ended only if a single look had twelve samples that were surely other work. Rank 0 had about eleven, so the new function was blended with all before it.

**Fix** A spell also ends where its latest samples are all of functions that it has not had, if chance explains that less than once in 10,000 times. That takes three samples or more,
which may lie in two looks. The cut is midway between the last old sample and the first new one.

| Of 500 steps with four changes | Before, in 4 runs | After, in 10 |
|---|---|---|
| Steps' worth of rank 0's time in a wrong function | 123 to 257 | 4 to 20 |
| The same for rank 1 | 55 to 109 | 0 to 18 |
| The most wrong steps in a finding | 25 to 239 | 0 to 9 |

`bench/books/audit.py --seed 9001 --runs 32 --longest 5` had 31 runs right, with 2.7% of the time misplaced in the mean. Release 1.4.0 had 32 and 2.4%.
The wrong run blamed a function that was no slower. On four cores of a busy Xeon, two further runs of those seeds each had all 32 right, with 2.7% misplaced, and release 1.4.0 had 32 and 3.2%.

**Second fix** On a loaded machine, 2 of 8 runs still had a finding that began 18 to 21 steps early. By our reading, a change of the visits' length went before this rule, and noise makes such changes.
Now the length dates a change only if it lies between the last old sample and the first new one. A spell that noise has begun also remembers the functions of the one before.
Otherwise the time between those two samples goes to neither function, and stays with the one around both.

**Limit** No design can date a change more finely than its samples come, and a rank of a full host has one every few seconds. It takes three to show a change, or twelve if the spell has had that function before,
and rows cannot wait for more than 3.5 s. What the old function keeps meanwhile counts in its stated error.

**Test** `tests/bugs/function_names/change_of_function_is_dated_wrongly.py`, and `src/paths/stretch_test.cc`.
