# An agent that gets SIGTERM in an outage leaves without the whole steps of ranks that still run, with status 0 and no word

**Found by.** An independent test of salvage, by a model.

**How it showed.** The only aggregator has died. The job then gets SIGTERM, and its ranks take 10 s for a checkpoint.
The stores and the disk are sound, yet the agents put nothing on either, and `close` ends the run at its last saved
block. Ranks that end within 8 s keep every step, and so do running ones under `run`. Trigger: ranks that outlast the
signal by over 8 s while saving is held up.

**Cause.** An agent sealed only processes that had ended, even at its last chance.

**Fix.** 5 s after the signal it seals the running ones too, if steps from before it are unsaved. An aggregator reads
such a segment only while no agent speaks for the rank, and drops it once its steps are settled. Under `run` the
supervisor already does this.

**Test.** `tests/bugs/salvage/stopping_agent_seals_nothing_of_running_ranks.py` and `later_aggregator_lacks_running_ranks_steps.py`.
