# Sealed time after the last step is never read

**Found by** an independent check of a record of clients against the promises, by a model.

**How it showed** A program had stopped marking steps, a host was given back, and the aggregators restarted. The trace had 16 turns of 150.

**Cause** That time is saved only by falling back to a standby. A new root knew of none and began none while a rank was silent, and `close` keeps steps unless a rank has marked none for two minutes.

**Fix** A root that has been held up by a silent rank for 6 s begins a standby too, which the segments serve if it comes to that. And a run that is ended while its ranks are overdue with a step
turns to ticks, since a rank that runs has no tail. If the silent host is lost and left no segment, the try costs the run's end up to 5 s.

**Test** `salvage/sealed_time_after_the_last_step_is_never_read` and `salvage/sealed_time_after_the_last_step_is_not_saved_live`.
