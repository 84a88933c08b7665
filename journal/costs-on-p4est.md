# Does the cost model hold on a real adaptive mesh?

**Question.** Is the fitted cost of a cell within 10% of the program's own figure, and does balancing by it save what the report predicted, to within a fifth?

**Set-up.** All cells of `eddy` cost the same, so any model would have given p4est's plain partition. `--plankton` adds work to the warmest cells. The own figure is
`MPI_Wtime` around advection and mixing, or around plankton, in a copy of the program. Three ranks took 300 steps on four cores of a machine that others loaded heavily.
The three kinds of run alternated. The prediction is the sum of the report's two findings, dealt out, at the middle of any range.

| Round | A cell, ns: own, fitted | A bloom, ns: own, fitted | As it is | Equal cells | By costs | Predicted saving | Real saving |
|---|---|---|---|---|---|---|---|
| 1 | 1,035, 1,060 | 2,407, 2,424 | 6.96 s | 3.70 s | 3.23 s | 3.58 s | 3.73 s |
| 2 | 995, 974 | 2,244, 2,238 | 6.47 s | 3.84 s | 3.37 s | 3.55 s | 3.10 s |
| 3 | 1,140, 1,153 | 2,721, 2,694 | 7.65 s | 3.51 s | 3.20 s | 4.22 s | 4.45 s |

The costs are within 2.5%, and the savings within 13%. Most of each saving comes from repartitioning at all; the weights add 0.31 to 0.47 s.

**What failed.** We first fitted a run that already had equal cells, as most adaptive codes do. The fit goes by how ranks differ, so a cell got the cost 0 where it took
1,100 ns, and a bloom 2,112 and 2,370 ns for 2,563 and 2,432. Partitioning by that made one run 1.6% slower and one 10% faster, with a balance of 0.79 and 0.78.

**Time that an even count could own.** We had guessed that the change of the cells over the run would show their cost. It is too small beside a shared machine's noise. And if a count never
varies, a fixed part and a cost for each unit give the very same times, so no fit can tell them apart. The question is then what to suppose. "Fixed" makes a cell weigh nothing, which is wrong for every program that
bothers to count its cells. So a region's time now goes to the one count that it can be proportional to, and `unsure_ns` says how much was supposed. If two counts could own it, both get `null`.

Our first test for "can be proportional" allowed 10% more misses than a fixed time has. In one run of five, noise made the largest region fail that, and a cell got 327 ns. The fixed part now needs the same
evidence as a count does. These runs had equal cells, on a machine with a load of over 100.

| Round | A cell, ns: own, fitted | A bloom, ns: own, fitted | Equal cells | By costs |
|---|---|---|---|---|
| 1 | 1,025, 1,020 | 2,394, 2,313 | 3.79 s | 2.92 s |
| 2 | 946, 930 | 2,486, 2,419 | 3.75 s | 3.24 s |
| 3 | 1,047, 1,074 | 2,319, 2,316 | 3.66 s | 3.33 s |

AMReX's advection example also has equal cells. Its own log gave 28.3, 27.8 and 26.5 ns a cell in three runs, and the fit 26.5, 26.2 and 25.0.

**A step too many.** These traces have 301 steps for 300, which we first laid to the counts. It is the copy's own `MPI_Allreduce` of its timers after the loop, which makes a last step as any late
call does. The example itself had 300 in three runs of three.
