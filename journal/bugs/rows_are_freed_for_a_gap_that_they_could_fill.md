# Rows were freed for a gap that they could have filled

**Found by** a review of the code that keeps unsaved rows, by a model.

**How it showed** A root gave up on a host whose agent was away, and ended the run. The stores dropped the other host's
segment. The agent came back, heard of the end, and exited with 0. Every row had still existed, and no trace could have them.

**Cause** Rings and segments went once their steps were settled, also as a `missing` gap.

**Fix** Before a root gives up on the last rows, its plan says `keeps_rows`. From then on an agent seals each ended ring
before it frees anything, and stays until two stores or its disk have that. Aggregators have no segment dropped. The end
is marked as lacking rows, so the stores keep the segments, and an agent that learns of the end from the stores hands its
rows over too. `close --out` then makes the trace anew from the gap on.

An agent that starts once more seals the rings that it has freed. That copy at first passed for proof that the stores had
lost steps, so only each rank's best copy is asked now.

**Cost** The other hosts' segments stay on the stores until the run is removed, also if the host never returns.

**Left** A gap that `--deadline-seconds` makes while ranks run [can free their rows](host_that_returns_after_a_deadline_fills_no_gap.md). `run`
needs none of this: it stops a root before that gives up on a host, and keeps the rows on disk.

**Test** `tests/bugs/salvage/rows_are_freed_for_a_gap_that_they_could_fill.py`, and
`Segment.StaysIfTheRootGaveUpOnItsStepsAndTheLateHostAddsItsOwn` in the simulation.
