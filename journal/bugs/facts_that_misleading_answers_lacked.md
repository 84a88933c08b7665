# Four answers misled because the trace lacked a fact

**Found by** programs that were rebuilt from public bug reports, and by `status` on LAMMPS.

| How it showed | Cause | Fix |
|---|---|---|
| A Python rank raised an exception and blocked in `MPI_Finalize`. It was "finished", beside ranks that hung | The recording ends at that call, before MPI waits for the others | The end says that it was that call, and lists say "has called MPI_Finalize" |
| A rank hung in a Newton loop, and became the "slow group" `MAIN__` against `main`, in 3 of 3 runs on busy cores | Ranks with next to no work join those whose wait they share. In a block that began with the hang, the hung rank passed no wait | A rank that passed no wait at all shares every wait that it knows |
| Two threads were bound to one core, and the core was "taken away" | The trace had a rank's threads but not its cores | The agent reads the busy threads' affinity, and the trace keeps the cores if they are fewer |
| LAMMPS's ranks were "in other work" or "in lmp+0x11b0" | Unexplained time lies with the outermost function, and counted as being there. The time between a death and the next look also passed for a long visit with no samples | A rank is placed by what its samples explain, and a visit ends at the death |

We did not go on recording inside `MPI_Finalize`. A rank that ends early and waits there would then be a running rank that makes no steps, and hold up the others' windows.
So the trace knows that the call was made, and not whether it has returned.

The causes in the last row come from reading the code: 14 calls of `status` on LAMMPS showed neither name.

**Test** `test_a_rank_that_is_blocked_in_mpi_finalize_is_said_to_have_called_it`, `BlockJob.KeepsARankThatHangsInItsWorkWithThoseThatWaitForIt`,
`BlockJob.KeepsTheCoresOfRanksThatHaveTooFew`, `SchedulerCounts.CoresAreScarceIfAllBusyThreadsTogetherHaveTooFew` and `Translator.WorkIsNotPlacedByWhatSamplesLeaveOpen`.
