# A paused agent turns waits for a thread into work

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A rank slept for its communication thread in two regions of its own, and the agent was paused for 12
s. Over 2 s of that waiting were saved as exact work in `halo`, with no gap. The report called the rank that only waited
overloaded there.

**Cause** The path file has marks for about 6 s. `ThreadWatch::read_marks` puts all older waiting into one slot, which
`extend_regions` gives one region, or none.

**Fix** It is open. After 6 s only the sum of the waiting is left, and no region. A longer list of marks would only move the limit, at 4 kB for each second and rank.
The process could add the waiting up by region, but not whether the recording thread slept then, which only the agent sees.

**Test** `tests/bugs/threads/paused_agent_turns_waits_into_work.py`.
