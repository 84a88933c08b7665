# Judging a change against the spread of runs

## The problem

Of ten identical runs, `diff` called 4 of 9 pairs faster or slower. It estimated noise from the steps within two runs, which cannot show what differs between runs.

## The test

With several runs, the verdict is Student's t-test on the logarithms of their times, at a risk of 1%. The variance is pooled, since a nightly test has many old runs and one new one, and Welch's test needs two on each side.
A risk of 5% would fail a nightly test by chance nine times a year, and 1% does so twice.

With three runs in all, t is 63.7, so two old runs that differ by 2% would excuse a doubling. A change over 20% therefore always counts if it is also four times the widest range within a side.

`spread_test.cc` draws 4,000 trials for each case, with runs that vary by 3%. Like runs are called the same in over 98% at 2 against 1, 2 against 2, 3 against 3, 9 against 1 and 5 against 5.
A slowdown of 10% is found in over 90% at 5 against 5, and a doubling in over 99% at 2 against 1.

`--fail-over` needs both the verdict and the size. Failing on the size alone would bring the false alarms back on a machine whose noise is over the limit.

## One disturbed run

With five runs of which one was disturbed, the test excused up to 50%, so `--fail-over 5%` was blind on just the machines that need it.

| Option | Verdict |
|---|---|
| Each side's fastest run | Not built. It has no spread to judge by, and a side with more runs looks faster |
| Leaving out each run in turn, at a risk that is divided among them | Not built. With five runs, t is then 32, and runs that vary by 1% excuse 30% |
| Leaving out a slowest run that lies four deviations and 5% above the rest of its side | Chosen. A neighbour only ever makes a run slower, so no fast run is left out |
| Letting the user's limit stand for the 20% that need no test | Chosen too. Three runs against one have t = 9.9, and so excuse 11% at a noise of 1% even when none is disturbed |

`spread_test.cc` makes one run 15%, 50% or 300% slower, on either side, at a noise of 1% and a limit of 5%. From four to ten runs, a slowdown of 10% is found about as often as if that run had not been made: in 77% of the trials with five runs, where we had guessed 85%. Like runs are called slower in under 1%.
Two disturbed runs still blind it, which the warning "may be chance" then shows.

## Strong or weak scaling

A trace does not say whether the problem grew with the ranks. The first rule took whichever the mean process's total work was nearer to. It failed on the first real trial: from 2 to 4 ranks on a busy machine, `solve` fell from 1.03 to 0.58 s,
but `output` rose from 0.23 to 0.37 s, so the total fell by only 25%. That was taken for weak scaling, and gave `solve` an efficiency of 178%. The regions that do not scale hide the evidence, in just the runs that the table is for.
Now one region with a fifth of the work is enough to show strong scaling. It is still a supposition, so the output states it, and `--scaling` sets it.
