# The log says where a ring without the run's clock lies

## The problem

A host can be given back, or a job killed, before any aggregator has answered its agent. Its segment then has only the host's own
clocks. Each reader placed it by its calendar, with rules of its own, and nothing in the trace said so.

Once the simulation gave hosts back amid all its faults, 2 of 8,000 seeds failed in this way. Its calendars are hours apart.

| Symptom | Cause |
|---|---|
| A run of 2 s had saved 57,000 ticks, and went on | The live owner believed any calendar. Only salvage had a rule for one that is far off |
| A run of 11 s was saved as one of hours, without its ranks' time | The owner placed the segment by the calendar. A restarted agent then placed the same ring by the run's clock, and freed it all |

## What can be known

Nothing can place such a ring for certain. A host that began 5 s late, and one that began on time with a calendar 5 s ahead, write the very same
segment. Only a message between the host and the run tells them apart, and there was none. So the place is a guess, and what can be
promised is that it is made once, that each rank's ticks add up to its life, and that readers are told.

| Option | Verdict |
|---|---|
| Make its ticks a gap | Real calendars were seen 25 to 35 ms apart. It would throw away every other rank's ticks too |
| The same rule in the owner as in salvage | Two owners have heard different ranks, so they could still differ |
| An origin in the run's header | The run's clock starts anew if the first root dies before any ring has heard it |
| Each holder passes on the segment's age | True to a message's delay, but again different for each reader |
| The root saves one footing before any such ring is read, and sealing marks the ring | Chosen. It costs one record, and only in such a run |

We also weighed a gap only where the calendar puts the host's start apart from the others'. But a host that begins late is the likeliest never to be answered, so that would mostly
throw away right ticks, those of all ranks. It was not built.

`tests/bugs/ticks/host_without_the_runs_clock_is_out_of_step.py` shows a wrong guess, and is expected to fail.

## Deaths

Ranks with handles have no ticks, so their deaths were dated by calendars: 45 minutes wrong in one seed, after a calendar had been set.
Their rings now keep the run's clock too. A death with no such reading is a range that holds whether the host began late or its calendar is ahead.
The simulation used to skip deaths' times where calendars differed or had been set, and no longer does.

A first version stored the rank's own age as the earliest time, beside a calendar's latest. The span between them is cut to two years on the wire, so 5 seeds had deaths "between 0 and 0".
