# Cut host gets a stale clock

**Found by** an independent test of the record of clients, by a model.

**How it showed** A host that is cut off as the job starts has its ticks saved seconds out of step, with no mark. All calendars are right.

**Cause** The agent timed only the last hop of a reading. Its own aggregator had the clock from a message that TCP had sent again seconds late.

**Fix** An aggregator vouches for its reading only after a timed round trip to the root. An agent that must seal a ring without such a reading leaves it to its calendar, if a delay could explain their difference. Waiting for the calendar to agree was not built, since it would trust calendars. The cost is one message each way for each aggregator's start.

**Test** `ticks/cut_host_gets_a_stale_clock`; `Ticks.AreNotPlacedByAReadingThatAnAggregatorGotLate`.
