# Checking tight budgets and scripts of launches from outside

The ladder that gives way by region, the stepwise codec, packed rows, the tree's timers and the restarted coordinator
each came with tests of their own. This check was written apart from them, from the manual. The source was read only to
explain a failure.

## What was missing

The fault tests play six regions of one pattern on 100 ranks, and the tests of the budget have no faults. The tests of
several launches all use a job's own stores. No test in `make faults` killed the coordinator. So this check drew
features in combination.

| Part | Drawn at random |
|---|---|
| Data | Eight measured runs, five synthetic patterns, and medleys of awkward columns: values at the edges of byte widths and up to 2^47, heavy tails, coarse timers, 256 regions. Ranks name their regions late and in orders of their own |
| Settings | Budgets from ample to a few records, both bounds, tiles of 7 to 2,048 ranks, fan-in, block length, rings of 2 s or of the whole run |
| Faults in a cluster | The storms of `make faults`, quick series against the root and agents, a crashing encoder, stray writes of six kinds over unsaved rows |
| Faults under Slurm, Open MPI and MPICH | The coordinator killed or paused from the first moment to the last, amid lost hosts, SIGTERM and outages across the end. Scripts of 3 to 26 launches on changing hosts |

The oracle for arrays compared every value with each bound that the trace states for it: the window's, the region's own,
and Python's `errors()`, for single steps inside widened windows too. It computed every list and sum again, and held the
file's size against the budget. It is not in the repository, since it needs the measured runs.

## What it found

No value passed a stated bound, no list or sum was wrong, no saved window changed and no trace passed its budget. That was
in 160 cluster runs and 1,915 replays, 757 of those with kills, on a machine with a load of 50 to 130 for 32 cores.
Two measured runs stretched to 32,768 ranks held through five kills each. 38 traces written by release 1.0 export the same
values as that release gives, though the code that decodes them was rearranged.

Two things broke. Both were older than the changes that the check was aimed at.

| Breach | Cause | Now tested by |
|---|---|---|
| With a plan in steps and a tight budget, SIGTERM to one agent or aggregator made a `budget` gap of up to 42 steps, with most of the budget unspent | The flushed block cannot wait to be widened, had earned less than any record takes, and could not borrow. Spending the whole allowance had made it likelier: 4 of 4 seeds, against 2 of 3 before, with longer gaps | `short_blocks_in_a_tight_budget` |
| On long-lived stores a script's later launches went untraced, with no fault at all: 7 of 8 on one host, and 1 or 2 of 5 on five | Each launch took three of the hosts' offered ports for stores that needed none. A host replaces only the offers that it finds in an assignment, so it soon had too few | `test_every_launch_of_a_script_is_a_run_on_long_lived_stores` |

A coordinator that dies eight times in quick succession is not started again. That is meant, but the manual did not say so,
and `run` said that the hosts would go on when they had nothing to go on with. Both now say what happens.

With both fixes in, a last pass with fresh seeds held: 30 cluster runs, 227 replays and 41 scenarios of launches and budgets.

## Where the check was wrong

- It passed the first breach. A tight budget excused any `budget` gap, and the gap showed only in a table of each run's
  widths: three steps lost beside windows of at most 32. The lasting scenario excuses none.
- The second looked like a fault of the restarted coordinator, since it first showed in 2 of 12 scripts with kills. The
  kills hid it, if anything: a new coordinator forgets which offers were taken.
- One error of exactly its bound, 511 of 2,920 at 17.5%, failed a comparison of floats. `check_values.py` now compares
  regions' bounds in parts in a million.
- A kill 10 ms after the start left no application, probably because it hit a child of `run` that had not yet become
  one. Kills now begin once a host is up.

## Tests that were changed

None was loosened. The Slurm test that no longer waits between launches is stricter. The warning about shared stores is
still required for two hosts, now with the host's name. The tests of the old ladder went with it, and those of the new one
also require that the budget is spent.

`unmodified.c` waits for the other ranks before `MPI_Finalize`, with the same tolerance as before. We could not repeat the
hang with the old program on one core, in 140 runs. With one rank polling for 0.1 s first it hung in 3 of 3, without Laggard,
which bears out [the explanation](fault-check-of-run.md#a-hang-in-mpi_finalize).
