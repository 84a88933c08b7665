# A patient program waited for a tracer that had ended

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** A program that outlived a SIGTERM waited for ever in its loop around `laggard_recorder_has_room`.

**Cause** That call looked only at what the agent had freed, and nothing told a ring that tracing was over.

**Fix** An agent whose run has ended marks its rings, and so does a host that is done with a launch. A marked ring always has room, and drops what does not fit. We did not mark the steps as released, since rows that are still in the ring would then pass for saved. [A tracer that is killed for good](patient_handles_wait_for_a_killed_tracer.md) marks nothing, and a recorder of 1.4.0 does not read the mark.

**Test** `tests/bugs/in_process/patient_handles_wait_for_an_ended_tracer.py`.
