# Slow steps put off the standby

**Found by** an independent check of a record of clients against the promises, by a model.

**How it showed** A program with steps of 3 s stopped marking them, and a host was lost 18 s later. The trace had nothing after the last step.

**Cause** The standby began only after ten usual steps of calls, which is the rule for a tail.

**Fix** It begins after two, or 5 s. A standby changes nothing that is saved unless a host is lost or the tracer stops. A step that takes twice the usual time now costs two changes of plan.

**Test** `ends/slow_steps_put_off_the_standby`.
