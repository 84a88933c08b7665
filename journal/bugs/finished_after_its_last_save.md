# Some finished ranks were still waited for after a failover

**Found by** reading the fix of [finished_ranks_forgotten](finished_ranks_forgotten.md), and an independent test of it.

**How it showed** A host was given back, and after the next failover all later steps were a gap. Its ranks had finished after
their last step was saved (`finished_after_its_last_save`), or lay on hosts in turn under a budget of 100 kB
(`scattered_ranks_are_forgotten`, `cyclic_ranks_are_forgotten`). With the budget spent, the run ended only at the deadline
(`spent_budget_forgets_finished_ranks`).

**Cause** Only a block with steps could add to the ledger's list of departed ranks. The list had a cap, and the record that says
that the budget is spent left it out.

**Fix** Leaves count their departed ranks, and say if the agent of one is stopping or silent. The cap then does not hold, and if
the ledger has fewer the root appends a block without steps, which release 1.2 reads too. That costs a record of about 130
bytes, and past the cap two bytes a record for each run of ranks. The reserve for the last two records grows with the list.

A copy in each aggregator's memory was rejected, since a run may have only one. Ranks that finish after the budget is spent
still cannot be listed. No step is saved then anyway, but a failover after their agent has gone delays the end by the deadline.

Two more leads of that test were mended by reading. A later copy of the placement is left out if a fresh leaf lacks a host's
name, and a request to flush no longer shrinks while a moved leaf gets its rows again.

**Test** The four scripts, which fail before the fix; `BlockJob.SavesALateFinishInARecordWithoutStepsAndListsItOnce`,
`BlockClockTest.AFlushOutlastsALeafThatMoves`, `BlockJob.CopiesThePlacementOnlyWhenItKnowsEveryHost`.
