# A rank that finished early after one long step turned the run to the clock

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** With a checkpoint of 8 s among steps of 0.1 s, and one rank that finished two steps later, the other ranks'
steps were saved as ticks.

**Cause** The leader's lead was priced at its usual step, a running mean that the one long step had raised tenfold.

**Fix** The root measures the leader's steps since that rank ended, and takes the shorter of the two.

**Test** `ends/early_finish_turns_to_clock`; `ScheduleChooserTest.OneLongStepDoesNotMakeAnEarlyFinishAnotherComponent`.
