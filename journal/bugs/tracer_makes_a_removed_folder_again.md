# The tracer makes a folder again that the job has removed

**Found by** An independent test of the fixes to launches and the recorder, by a model.

**How it showed** With `--out out/t.lag`, a script's `rm -rf out; sleep 1; mkdir out` failed with "File exists".

**Cause** The logs and the job's own stores make their folder again, with its parents.

**Still open** The stores must, or [saved windows would be lost](emptied_folder_loses_saved_windows.md). They could move to
another folder instead, which was not tried. `mkdir -p` works.

**Test** `launch/tracer_makes_a_removed_folder_again`, which is expected to fail.
