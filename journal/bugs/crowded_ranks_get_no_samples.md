# Where many ranks took turns on few cores, hardly a sample was taken

**Found by** `agent_keeps_soft_file_limit.py`, which once had all time of its 128 ranks in `main`.

**How it showed** Of 64 ranks on two cores, 27 to 77% of the work had its name in five runs.

**Cause** Samples come after so much processor time, and that period grew with the number of threads, as if each had a core. At
128 it was 1.2 s, which no rank of that run ever reached. Only the few closely sampled ones gave names.

**Fix** Threads that take turns on a core count as one, by the scheduler's measure of their queueing. Six runs then gave 84 to
91%. A host with a core for each thread is sampled as before. The ranks' affinity would be steadier, but tells nothing of a
process that pins each thread.

**Under overload** One run on a starved machine had only 13% in `advect`. We did not keep its trace, and could not repeat it. Beside busy loops the share was 83 and 84%, and with the agent
stopped for 9 s it was 90 and 91%. In each of those the rest lay in `main`, the function around `advect`, and the stated errors covered it. No division is possible for time in which the agent has taken no sample.

**Test** `tests/bugs/function_names/crowded_ranks_get_no_samples.py`.
