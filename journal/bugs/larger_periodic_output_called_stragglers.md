# Regular checkpoints were listed as stalls beside smaller output

**Found by** An independent test of the day's fixes to the answers.

**How it showed** Ten of them pushed a true stall to place 11.

**Cause** [Outliers of a series](slow_checkpoint_hidden_as_periodic.md) were judged by its median, and never tested for a period of their
own.

**Fix** They are judged by the episodes beside them, and then tested as a series.

**Test** `tests/bugs/report/larger_periodic_output_called_stragglers.py`.
