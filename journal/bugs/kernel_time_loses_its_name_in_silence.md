# For an ordinary user, time in the kernel lost its name, and nothing said why

**Found by** an independent test of the MPI library.

**How it showed** A function that reads files had 0.1 of its 3 s, and the report blamed `main`.

**Cause** At the usual `perf_event_paranoid` of 2 the sampler leaves the kernel out, and told nobody.

**Fix** Where such a stretch lacks far more samples than sleep or chance explains, the function around it is marked, and `run` and
`report` name the setting. The names themselves need the privilege.

**Test** `tests/bugs/function_names/kernel_time_loses_its_name_in_silence.py`, which failed before.
