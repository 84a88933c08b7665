# A paused agent turns waits for a thread into work

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A rank slept for its communication thread in two regions of its own, and the agent was paused for 12
s. Over 2 s of that waiting were saved as exact work in `halo`, with no gap. The report called the rank that only waited
overloaded there.

**Cause** The path file has marks for about 6 s. `ThreadWatch::read_marks` puts all older waiting into one slot, which
`extend_regions` gives one region, or none.

**First fix** That waiting went to all the regions that had a tenth of the waiting which was still marked, and counted in their stated errors. But a region that had such waits only in the unmarked time kept them as exact work.
The script needs three cores: on two, it had 2.4 s of work even without a pause, presumably since its threads then queue to wake.

**Fix** A longer list of marks would only move the limit, at 4 kB for each second and rank. The process now notes for each region when a wait last ended in it. Whether the recording thread slept then, only
the agent could have seen. So those regions are [undecided](../undecided-time.md) for the unmarked time, and the others stay work.

**Test** `tests/bugs/threads/paused_agent_turns_waits_into_work.py`, and `paused_agent_misses_a_passing_regions_waits.py` beside it.
