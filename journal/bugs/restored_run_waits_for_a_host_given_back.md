# After a restore, a running job waits for a host that was given back

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A rank finished after a backup, and its host was given back. All three stores were then restored under
the job. After the `out_of_reach` gap, the other rank's 980 further steps became a `missing` gap, and the run stayed
open.

**Cause** The plan remembers which steps were freed, but only the log's roll remembers who has ended, and
`Root::start_next` in src/tree/root/root.cc goes on from the restored one.

**Fix** It is not mended yet.

**Test** `tests/bugs/stores/restored_run_waits_for_a_host_given_back.py`, which is expected to fail.
