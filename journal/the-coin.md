# The tracer's cost is measured against controls within one run

**Problem.** `lammps_steps.py` gave 0.0, 3.8 and 1.6% in three runs on an idle machine, for a cost that had to be known to a tenth of a percent. It left out 48 ms around each of 40 to 60 wake-ups a second,
so hardly any quiet time remained to give the pace. Whole runs cannot be compared either: their steps differ by several percent.

**Decision.** [bench/coin](../bench/coin/coin.py) gives each part of the cost a control in the same run.

| Part | Its control | Average |
|---|---|---|
| Beats: agents, naming, aggregators, stores and supervisors | A coin puts each beat on time or 256 ms later. The other moment is the control | Plain mean |
| Other wake-ups, such as peeks. `perf` records them all | The time just before and just after | Plain mean from 1 ms of work on, and Huber's below |
| Samples, whose moments the agent logs | The same | Huber's |
| Wrappers | A coin sends each step's calls through them, or straight to MPI | Huber's |

Only the beats need the product's help, which is ten lines in `model/beat.h`. Peeks and samples fall at scattered moments anyway, so they need no coin.
The wrappers' coin runs in the last third of the steps alone, since a tracer that misses half of the calls does other work.

An untraced LAMMPS with a planted cost of 0.3% in each gave 0.35% ±0.05 for the beats and 0.27% ±0.13 for the wrappers, in 83 s on 32 cores. That was before the windows were narrowed
and the wrappers' estimate took in every step. With windows of one step the beats gave 0.33% ±0.03.

mpiP's wrappers took 2.0% ±0.3 of LAMMPS, 1.4% ±0.2 of GROMACS and 12.4% ±0.5 of Meep. That was on four cores of a busy machine, so it does not compare closely with Laggard's figures.

## Options that lost

| Option | Why not |
|---|---|
| Skip beats at random | The work is only put off, and timeouts trip |
| Hold all the tracer's threads back in every other slot | Not built. The whole run's noise stays in, which by our estimate leaves ±0.25% after 100 s |
| Windows of 8 or 16 steps after an event | On LAMMPS the beats came to 0.23, 0.24, 0.23 and 0.23% for 1, 3, 8 and 16 steps. The samples' interval grew from ±0.04 to ±0.42. So they have 2 |
| Huber's mean for all wake-ups between beats | It took a block of 20 ms for the machine's noise, and gave 0.01% for what cost 0.14 |
| `perf`'s share for the wrappers | It is far more precise, but blind to the caches, and cannot time another tool in the same way |

## What it cannot do

- The wrappers' figure is the least precise, since every step's noise is in it.
- Huber's mean misses a rare, large cost of a sample or a wrapper. `bench/recorder/cold_calls.c` has the calls' tails.
- It leaves out the first 12 s, in which the tracer starts, and it runs on one host.
- A change of 1 ms/s on the beats is worth about 0.015%, which no run of minutes shows. The counts gate those.
