# Patient handles wait for a tracer that has ended

**Found by** an independent test of the clients, by a model.

**How it showed** A program that outlived a SIGTERM got no more room once `run` had ended tracing, 15 s later. Its ring filled,
and it waited until its own limit of 20 s, though `run` said that the command goes on.

**Cause** `laggard_recorder_has_room` looks only at the ring's tail. An agent that leaves for good neither frees the ring nor
marks it as unwanted. This comes from reading the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/in_process/patient_handles_wait_for_an_ended_tracer.py`.
