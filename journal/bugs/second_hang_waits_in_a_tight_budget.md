# In a tight budget, a hang can be saved later than after 6 s

**Found by** comparing the manual with its promises.

**How it showed** After steps of 9 s, the steps before a hang are saved 18 s into it.

**Cause** After 6 s, a hang and a long step look the same. Each block that is closed then costs a record.

**Still open** It cannot be had together with the budget. Saving at 6 s regardless [made gaps](long_steps_burn_budget.md) of 3
steps in 8. The steps wait in the rings, and SIGTERM or the ranks' death saves them. They are lost only if the tracer dies too.

**Test** `budget/second_hang_waits_in_a_tight_budget`, which
checks that the steps are saved by then. `HangWatchTest.IsExpectedToSaveAHangLateAfterLongStepsInATightBudget` shows what is open.
