# Where many ranks took turns on few cores, hardly a sample was taken

**Found by** `agent_keeps_soft_file_limit.py`, which once had all time of its 128 ranks in `main`.

**How it showed** Of 64 ranks on two cores, 27 to 77% of the work had its name in five runs.

**Cause** Samples come after so much processor time, and that period grew with the number of threads, as if each had a core. At
128 it was 1.2 s, which no rank of that run ever reached. Only the few closely sampled ones gave names.

**Fix** Threads that take turns on a core count as one, by the scheduler's measure of their queueing. Six runs then gave 84 to
91%. A host with a core for each thread is sampled as before. The ranks' affinity would be steadier, but tells nothing of a
process that pins each thread.

**Test** `tests/bugs/function_names/crowded_ranks_get_no_samples.py`.
