# On a shared core, part of a program's last function was saved as `main`

**Found by** `long_function_partly_booked_to_main.py`, which gave 0.04 to 0.81 s in `main` on busy machines, against a limit of
0.7.

**How it showed** With five busy neighbours on its two cores, that script gave 0.4 to 1.8 s in five runs. All beyond 0.6 s lay in
the last four seconds.

**Cause** The agent's last look comes when the process has gone, and so has the scheduler's count of its time in the queue for a
core. The process left only its time on the processor. So its queueing since the look before passed for sleep that no peek had
seen. Likewise, the first look counted the queueing of all of MPI's start, which hid true sleep.

**Fix** The process leaves both counts, from its start and its end, and the first look needs no rule of its own. The older script
then gave 0.1 and 0.5 s, the second with a quarter of a core for each rank. That rest is spread over the run, and within the
stated error.

**Test** `tests/bugs/function_names/last_seconds_on_a_shared_core_go_to_main.py`: 0.4 to 1.3 s were lacking before, and none is now.
