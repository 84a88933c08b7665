# Without a clock, the error of decoding lengthens the run and is told as "idle after finishing"

**Found by** an independent test of the readers, by a model.

**How it showed** 64 ranks meet in a barrier in each step, so all have the same sum, and none ends early. The first step has a long set-up. `report` makes the run 1 to 2.5% longer than it was, calls that "idle after finishing", and adds it to the cost "with the time after processes had finished". With 40 steady regions and no set-up it was 1.5%.

**Cause** Without a clock the run lasts as long as its longest decoded rank, less a fixed 0.5%. One long step has an error of up to 2%, which nothing averages out.

**Fix** The mean, which is exact, stands if the longest rank's lead is within both the stored bound and the scatter among neighbours, and under 3%.

**Test** `tests/bugs/report/decoding_error_is_idle_after_finishing.py`.
