# A wait belongs to the phase that waited

## The problem

Release 1.3 gave all paths to one instruction a single meter, named after the routine that called MPI. The tree put that region under the routine's largest caller.
With one `halo` and two callers, the program measured 60% and 40% and the report said 29% and 20%. In AMReX's advection test on four ranks, all of `MPI_Waitall` lay
under `FillPatcherFill`, and `FluxRegister::Reflux` had 1.6% where AMReX's own profiler had about 8%.

## Measuring it

| Option | Verdict |
|---|---|
| A meter for each path | Rejected. A routine with 500 callers of 0.1% each would lose its name to `other waits`, since none earns a meter |
| The agent tells the process which paths to keep apart | Rejected. What comes before its word is lost, such as a single long wait |
| A shared meter, and one for each path that has waited enough | Chosen. A path's meter is never free, and calls such as `MPI_Isend` get none |

In four alternated runs of `bench_mpi_calls` on a busy machine, the least time of a call rose from 53.7 to 55.8 ns on one path, and from 56.6 to 58.6 on 64 paths. A poll in
vain stayed at 19.1 ns, and no change showed with cold caches.

## Naming it

A region has one parent and its name must be the same on all hosts, so one function of the path has to stand for the phase. Hosts wait in different places, which is
the point of the trace. So the choice may rest only on what they share: which paths there are, how often they are taken, and where the work lies.

| Rule for the phase | What happened |
|---|---|
| The routine's caller | Not built. AMReX has four layers of helpers between `MPI_Waitall` and `Reflux` |
| The outermost point at which paths part, up to a function that reaches the routine in two ways | `Reflux` had 6.4 and 8.2%. But a wait of 5.3% left `advance`, its only phase, because a caller further out had two callers |
| The same, up to a function that holds a quarter of the work | That wait was no longer divided, but `Reflux` fell to 1.6%: an outer function that was inlined on some paths looked like another caller |
| And a caller that one path merely lacks displaces no phase | Chosen. `Reflux` had 7.2% for the profiler's 7.8%, and the test program 58% and 39% |

No rule on the paths alone can do it. A halo routine with an east and a north part, called by two phases, has the same graph as a step with two phases that is called by
a spin-up and a run. Only the work tells them apart.

**Which paths count.** At first, any with two calls and 1/23 of the busiest path's. LAMMPS's set-up calls `reverse_comm` a few times, so the main path counted as divided for its
first steps, and its wait stayed under `Run::command`. Now each site also notes which site was the newest at its last call, which shows exactly whether two paths alternate. One
that only comes before or after another needs 20 calls to rename it.

**The plain name** keeps the small phases, and lies in the function around them all. If one phase had it alone for a while, it stays under that phase. A first version took
that phase from the work before the call, which is wrong on the rank that waits: its work lies in the other phase.

## What is left

- A routine's own work is still under one caller, or divided by one level only.
- A rare path's long wait, before any other path has called the routine, keeps the plain name.
- Where a caller far out divides a wait, a nearly idle host may choose another phase than the rest. Both names are true.

`phases_test.cc` has the rules, and `test_a_wait_in_a_shared_routine_lies_under_the_phase_that_waited` the real programs.
