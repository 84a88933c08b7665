# A program that adds its own timers, with one called `other work`, has all its times called estimates

**Found by** an independent test of the readers, by a model.

**How it showed** A program hands in its timers with `laggard_add`, among them `MPI_Allreduce` and `other work`. `info` says that release 1.1 or 1.2 sampled it. Each exact time of work gets an `error_ns` of all the rank's work, and `export` speaks of samples.

**Cause** `with_earlier_samples_marked` goes by those two names and the lack of a mark, which regions that are never begun do not get. It does not ask for the trace's format.

**Fix** The rule holds only for a run whose first record is older than format 4. Old rows that are salvaged without their log get marks of their own.

**Test** `tests/bugs/readers/added_times_pass_for_old_samples.py`.
