# A paused agent turns waits for a thread into work

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A rank slept for its communication thread in two regions of its own, and the agent was paused for 12
s. Over 2 s of that waiting were saved as exact work in `halo`, with no gap. The report called the rank that only waited
overloaded there.

**Cause** The path file has marks for about 6 s. `ThreadWatch::read_marks` puts all older waiting into one slot, which
`extend_regions` gives one region, or none.

**Fix** That waiting goes to all the regions that have a tenth of the waiting which is still marked. Each row's regions share it by their times, and all of it counts in their stated errors.
The two regions now have 0.2 to 0.8 s of work in ten runs, but each states an error of about 9 s. The script needs three cores: on two, it had 2.4 s even without a pause, presumably since its threads then queue to wake.

**Still open** A region that had such waits only in the unmarked time keeps them as exact work. A longer list of marks would only move the limit, at 4 kB for each second and rank.
The process could add the waiting up by region, but not whether the recording thread slept then, which only the agent sees.

**Test** `tests/bugs/threads/paused_agent_turns_waits_into_work.py`, which failed before, and `Translator.RegionsShareAWaitThatHasNoSlotsByTheirTimesInTheRow`.
`paused_agent_misses_a_passing_regions_waits.py` shows what is left, and is expected to fail.
