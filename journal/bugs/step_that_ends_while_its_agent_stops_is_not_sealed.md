# A long step that ends while its agent stops is not sealed

**Found by** an independent check of a record of clients against the promises, by a model.

**How it shows** A step had gone on for 20 s, two stores were out, and the agents got SIGTERM. The step ended 1.4 s later. The agents exited with 0 and sealed nothing.
The trace had 1.6 s, with no gap or warning, 5 times of 5. It has 25 s if the step goes on. Release 1.4 does the same.

**Cause** `Leaving::flush_all_steps` notes only the steps that were whole at the signal. `has_time_without_rows` is asked again at each tick, and is false once the step has ended.

**Fix** A stopping agent seals every running rank, by [the rule on ends](../known-ends.md).

**Test** `salvage/step_that_ends_while_its_agent_stops_is_not_sealed`, which now has 22 s.
