# Naming the right function at any moment of a run

**Problem.** Sampling stopped after 20 s, and old shares were then applied to new time. When `sea_ice` tripled on one rank
after 30 s, the report blamed `dynamics`, which never changed. Time asleep went to whatever ran beside it, only the main
thread was seen, and a refusal by the kernel blamed `main` in silence. [The first design](naming-code.md) stays for what a
region is, and for how paths get meters.

## How many samples there can be

A sample costs its thread 15 to 21 µs, and a balanced program with short steps waits for every sample of every rank. So the
rate belongs to the host, not the rank: 46 a second on each of 128 ranks could cost 12%, and 100 a second in all costs 0.2%.
That leaves each of 128 ranks one sample in 1.3 s, which by itself says nothing for minutes.

| Option | Fault |
|---|---|
| Each rank's own recent samples | With 100 samples a share of a half is off by 5%. Equal ranks differ by that, in every function |
| The host's pooled samples alone | The same fault as before: a rank's excess is spread over all functions |
| Samples with an address and no stack, for 15 µs (not built) | Two functions that call `clock_gettime` from frames of one size cannot be told apart, which is a wrong name |
| The pool as the usual profile, changed only by what a rank's own samples prove (chosen) | Below |

## What counts as evidence

The length of a visit is measured, and only its division is sampled. A rank's time in a stretch is cut into *spells* of about equally
long visits. The log of visits places a change at its first visit, not at the look that found it. A spell starts from the
rank's past, which starts from the host's pool. A function *departs* if its time in a visit differs by four standard errors, and
the departed functions then get the measured excess. An excess that nothing has been shown to hold goes to the enclosing
function, and makes the rank a candidate for close sampling: 100 a second, for at most four ranks, at a price that rises as it is
used. Its rows wait up to 3.5 s. Ranks that depart together [lend each other](naming-under-noise.md) their departures.

The seeded test in `stretch_test.cc` found three faults that the first real runs had not shown.

| Wrong guess | What happened, when a rank slept 5 ms in each visit of 20 | Now |
|---|---|---|
| With enough samples, an excess in no one function is more of the same | A shortfall of 20 samples in 100 passed for chance, and the largest function went from 16 to 21 ms | Each name that could hold the excess must be ruled out, and the missing samples too |
| A rank's past may include its present spell | The past crept up, and a fifth of the excess was spread in proportion | A spell joins the past when it has ended |
| Shares can be taken from the samples that came | The largest function's share rose by just the missing part, and it was named in 6 seeds of 10 | A gain must hold without the shortfall |

Real programs added two more. A function that slept on one rank of Meep got 0.4 to 0.7 s on the others through the pool, so time off
the processor is capped by the rank's own sleep. And a core that ran slower for a second sent its excess to the enclosing function,
6% of Meep's time. So a stretch that grows as the rank's other stretches do needs no samples.

## Time off the processor

| Option | Fault |
|---|---|
| The kernel's samples at context switches (not built) | They need `perf_event_paranoid` at 1, and a rank that naps makes 10,000 a second |
| Wrapping the blocking calls (not built) | More code in the program, and it misses page faults |
| Missing samples give the amount, and the agent reads `/proc/PID/syscall` and the stack for the place (chosen) | It wakes the agent 43 times a second while a rank is in doubt, and needs leave to read memory |

## Threads

A row is the main thread's time, so other threads can only explain it. The main thread's wait in the OpenMP library goes to the
functions in which the others spent more than it did. What a function then took beyond the mean of the threads is its *idle
threads*. That needs no two samples to be simultaneous, which sleeping threads would spoil. It is work and no wait, because
other ranks wait for it, and because work and waiting must stay exact. With one thread of four at 17 ms and the rest at 1, it
gave 3.76 s where 3.60 s was true.

## Two callers

A region has one parent and is matched by name, so `f` becomes `f in a` and `f in b`. Doing that for all functions would scatter small
ones, and letting the first caller keep the plain name would differ between hosts. So it happens when two callers each have 4% of a
rank's time in `f`. Hosts can still disagree about a function near that line. Their totals do not change by it.

## Whose file

A file is opened through the rank's root. It counts if it has the mapping's inode, or the build id that the rank's memory holds: the first
needs no leave, and the second survives file systems that renumber. The kernel's own records of `mmap` come in order with the
samples, so a library that takes another's place gets its own names. Arm's samples now carry the link register, which
no Arm machine has run.

## Plantings in real programs

`bench/names/plantings.py` slows five small functions in a run of five minutes, after the first two, by 20 to 50% of a rank's time.
The programs are LAMMPS, GROMACS with two threads a rank, Meep under Python, and OpenFOAM. Each had run once before with another seed,
for 80 s, while the script was written.

| Try | The region that grew most | The report | Largest difference from `perf record` |
|---|---|---|---|
| First, on a machine with a load near 120 | 19 of 20 | 0 of 20 | 0.4, 1.4, 3.0 and 0.6% |
| The same traces, once the report searched each region for spells | | 18 of 20 | |
| New seeds; idle machine, but for Meep | 18 of 20 | 18 of 20 | 0.4, 0.7, 4.0 and 0.5% |

The one miss of the first try was the script's: it drew a function that Meep calls only while it sets up, so nothing was slowed. The right
region got 68 to 101% of the time that was added. **Wrong guess.** We took it that right values would give a right report. But
ten seconds cost a run under 1%, beside 20% of noise in its largest functions, and the report looked only at total work.

With the new seeds the report named no wrong function. All misses were Meep's, which ran on the busy machine after its trial had been made longer. The report lacked
one planting that the trace had. Twice the largest kernel grew more than the planted function, which had 38% of the added time in one case and none in the other.
We did not establish why; the last may again not have been called. Python's ranks get a quarter as many samples.

## What it costs

| The naming thread, in milliseconds a second | |
|---|---|
| 128 ranks that sleep in 16 stretches, all on one core of a busy machine, with a full look at each rank on each beat | 17 |
| The same, with stretches twice as long, looking only at the meters of a steady rank, and with a price on looking for sleepers | 3.1 and 5.9 |
| LAMMPS on all 32 cores of an idle machine, from second 20 to 45 | 3.0, in 7.8 wake-ups |

We did not time those two changes apart. The aim was 1. The wake-ups on LAMMPS suggest that noise keeps a rank or two under close sampling, so
a steeper price is the first thing to try. [What came of that](naming-under-noise.md) has its own entry.

## What the tests found

| Fault | Now |
|---|---|
| One library took another's place with equally long visits, and kept the first one's name for 80% of its time | Samples that contradict a spell begin a new one, and a replaced library begins a new pool |
| With samples refused, the work in `for (...) advect(), sum_up();` went to `sum_up`, which both ends of the stretch share | A stretch that leads back in its function goes to the outermost one, unless samples show where the loop is |
| A wait that another rank had made a region stayed in `other waits` | Each new region renews all splits |
| On a busy machine, a main thread's sleep was scaled down as if it had queued for a core, and idle threads vanished | Only its running time is scaled |
