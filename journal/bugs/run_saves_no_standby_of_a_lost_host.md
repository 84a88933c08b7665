# Run saves no standby of a lost host

**Found by** an independent test of the fixes to the tree and the clock, by a model.

**How it showed** Under `laggard run`, a host that is lost while its rank is in a slow first step takes the whole run with it. Release 1.4.0 saves all up to the loss. A program that marks no steps is still lost whole in the same way.

**Cause** The standby ticks are only in the leaves' memory, and are saved only once the root gives rows up. `run` completes the trace from the kept rows, which lack that host's.

**Fix** It is also saved if a rank is silent and all others have ended. An outage at that very time now costs such a run its steps or its shorter ticks.

**Test** `launch/run_saves_no_standby_of_a_lost_host`.
