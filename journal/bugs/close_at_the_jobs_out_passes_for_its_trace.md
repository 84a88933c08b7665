# A file that `close` wrote at a job's `--out` passed for its trace

**Found by** an independent test of the mended stores and salvage.

**How it showed** The resumed job said that it wrote that short file, and wrote none.

**Cause** Any file of the run's identity was taken for another host's finished work.

**Fix** One that `close` has ended is not, so the trace takes the next free name.

**Test** `tests/bugs/salvage/close_at_the_jobs_out_passes_for_its_trace.py`.
