# A replayed death is given a place and a time

**Found by** Exporting a trace in which four of eight ranks died, and replaying the CSV file.

**How it showed** The report said that they "died outside every region, at 0:00.000". They had died in `write`, after 1.6 s. Their step and the finding were right.

**Cause** The file holds only the step of a death. The readers word the replayed ranks' deaths as if a clock and a region had been recorded.

**Fix** Of a trace without a clock, `info` and `report` give neither, and its `deaths` are empty. Its `departures` have the step.

**Test** `Whereabouts.AReplayedDeathHasNoPlace`.
