# `srun --export=ALL,LD_PRELOAD=` got no trace

**Found by** An independent test of the fixes to `laggard run`, which had caused it.

**How it showed** `run` said that no process had recorded.

**Cause** Our variable gave way to the option's, and an empty assignment did not get our libraries.

**Fix** It gets them, also at the end of Open MPI's `mca_base_env_list`.

**Test** `empty_preload_in_export_gets_no_trace.py`.
