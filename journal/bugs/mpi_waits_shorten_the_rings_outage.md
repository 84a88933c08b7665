# MPI's waits shorten the outage that a ring outlasts

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A program had 150 regions with MPI calls in them, and all stores were paused for 1,150 steps, which is
under two minutes at ten a second. About 260 steps became a `ring_full` gap. With the calls between the regions, none
did.

**Cause** Each wait that the MPI library names widens every row, but `laggard_try_region`
(`src/recorder/library/process_calls.cc`) never calls `Recorder::make_room`. So the ring grows only for the program's
own regions. By the code, the same holds for an unmodified program with steps and over 150 meters. One with 110 functions that each call MPI lost no step.

**Fix** The ring grows with the tool's names too. A wrapper must not enter the kernel, so the memory for them is taken at set-up, unless shared memory is short.

**Cost** An unmodified program's ring takes 2.2 MB a rank, where it took 1.4.

**Test** `tests/bugs/in_process/mpi_waits_shorten_the_rings_outage.py`.
