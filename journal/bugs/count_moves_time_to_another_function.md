# Count moves time to another function

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** One `laggard_count_add` at the end of `regrid` gave all of its 4.0 s to `solve`, which `report` then blamed.

**Cause** Work has its meter only when it ends, and until then the meter that last followed the same call stands in. A count after a tick's end must publish the open piece, which booked the time so far to the stand-in for good.

**Fix** When the work ends, the MPI library logs how much of it another meter got, and the agent moves that back before it names the row. [The other ways](../counting-changes-no-time.md) would have moved the count or split the stretch.

**Test** `tests/bugs/counts/count_moves_time_to_another_function.py`, and `Translator.TimeInAStandInGoesToItsOwnMeter`.
