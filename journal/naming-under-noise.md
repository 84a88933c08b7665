# Naming under noise, and what it costs

**Problem.** [The design](naming-whole-run.md) named 18 of 20 planted functions, and LAMMPS seemed 2% slower. On a busy
machine a core's speed changes by 15 to 30% for seconds. That looks like a departure, so it buys samples and can borrow a name.

## Wrong names

| Seen | Cause | Now |
|---|---|---|
| A function that was slowed for 10 s in Meep was blamed for 40 s, and peers got 3% in it | The pool of departed samples faded in 10 s, but its shares never did. Any slow core borrowed them | Only the best sampled spell that goes on lends. The borrower must have half its excess, and own samples that allow it |
| The rank kept 2.6% in it afterwards | Our reading: noise had used up the lead of the rank's past, or the slowdown had joined it | Votes against the past count a quarter, and other work never joins it |
| The trace had a planting that the report lacked | An uneven set-up in the same function was tried first, and ended the search | The search tries four spells |
| On one of 128 ranks a stretch grew sixfold, and the largest function was named | The least change grew with the ranks, to 7% of a beat | It is 2% on every host |
| The same, after that | With one period, ranks in step are sampled at the same moments, and each change of the period starts them anew. So the pool lacked whole stretches, which only the closely sampled rank had names for | Periods differ by up to half either way, and a pool of under 50 samples takes close ones in full |
| In one run of five, a replaced library's time went to its successor | Rows that still waited got the new stretch's names | Spells keep the stretch that they were in |

Unit tests cover the first two. We did not score these changes apart on real programs. **Rejected:** passing over a rank's past when a
spell's length is nearer to the host's. A light rank that slows down would then look usual.

## The score

The seeds were new, and each program had five idle cores. Every run lasted just over 300 s. These are first tries of the final code.

| Program | Named, with seeds 201 and 202 | The added time that it got | Largest difference from `perf record` |
|---|---|---|---|
| LAMMPS | 5 and 5 | 98 to 104% | 0.4% |
| GROMACS, two threads a rank | 5 and 5 | 81 to 105% | 2.7% |
| Meep, under Python | 5 and 5 | 65 to 98% | 3.0% |
| OpenFOAM | 5 and 5 | 43 to 102% | 1.4% |

No wrong function was named. Once the report also named a function around the right one. The seven small cases held in ten runs of ten.

While the code changed, on a busy machine and in shorter runs, the report named 42 of 45. Two misses were the first and third faults above, and
one was a function with over 10% of the time. The script had judged its size in a trial that was half set-up, and now leaves the set-up out.

## Measuring LAMMPS

| Method | Fault |
|---|---|
| Traced and untraced runs in turn | Runs differ by 2 to 5% |
| Two copies that take turns of 0.1 s | The tracer's periodic work counts twice, and each turn looks like a long visit |
| The tracer's processor time | It leaves out caches and the cost inside the ranks, and has work that coincides or that a waiting rank hides |
| Spans of 20 steps in which the tracer ran, against their neighbours | A span that is long by chance is more likely to meet the tracer. One run lost 1.43% to 0.74% of a core, and a control with fixed spans cannot show that |
| The pace in the milliseconds around the tracer's work, against that nearby, and the ranks' own costs added (chosen) | The samples' part is a bound, and what the wrappers do to the program's caches is not seen |

`bench/recorder/lammps_steps.py` had all 32 cores, steps of 3 ms, and runs of 62 to 70 s.

| Runs | Beside the ranks | Samples | Wrappers | Slowdown |
|---|---|---|---|---|
| Six, of the final code | 0.15 to 0.57% | 0.13% | 0.32% | **0.78% (0.61 to 0.99)** |
| Three, before the last two fixes | 0.18 to 0.36% | 0.12% | 0.29% | 0.59 to 0.78% |
| Two, on a virtual machine whose host was busy | 0.46 and 0.64% | 0.12% | 0.31% | 0.89 and 1.06% |

So the limit of 1% holds by a hair on a quiet machine, and the aim of 0.3% is missed. The interval leaves out the error of the wrappers' share, which is
measured once for all six. The busy series ended early, in a run in which the tracer did not rest for six seconds. We suspect that time stolen by the host passed for sleep,
which the agent then looked for 43 times a second.

Close sampling begins with a beat at 20 a second, which rules most noise out, and the kernel wakes the agent for 27 samples, not 16.
With those two the samples' part fell from 0.22% to 0.12%. The wrappers take about 0.8 µs a call here, ten times what they take in a loop. We put that down to cold caches.

Starting the roles takes 300 ms of processor time, beside the program's first steps. Much of it is TLS handshakes, where the host's OpenSSL settings
prefer P-384. Asking for X25519 saved about 170 ms. We left it, since that choice is the site's.

A wrapped call costs no more than before. In eight alternating runs of `bench_mpi_calls` on a busy machine, the medians were 74 ns against 81
for one path, 105 against 123 for a deep one, and 7.4 µs against 7.8 with cold caches. Single runs differ by more than that.

## 128 ranks

128 ranks took turns on 32 cores, each busy for 17% of the time in 16 stretches. From second 18 to 58 the naming thread took 2.1 ms a second, and the rest of the
agent 2.4. A function that grew by 6% of one rank's time was named, within a second of its start. No host with 128 busy cores has been measured.

## Size

`src/paths` went from 5,142 lines to 4,893. We found no mechanism that could go without bringing back one of the faults in these two entries, or a documented name.
