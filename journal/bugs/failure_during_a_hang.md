# A failure during a hang put off saving the steps before it

**Found by** the check of rests, and an independent test.

**How it showed** They came after 17 s in place of 6.

**Cause** One clock served both the hang and the patience with late rows, and each new plan started it again.

**Fix** They are two clocks. A new root takes the hang's from the agents, who know when the last step ended.

**Test** `failover/failure_during_a_hang`; `BlockClockTest.ANewPlanDoesNotPutOffAHang`, `ANewRootCountsAHangFromTheLastStep`.
