# The tracer makes a folder again that the job has removed

**Found by** An independent test of the fixes to launches and the recorder, by a model.

**How it showed** With `--out out/t.lag`, a script's `rm -rf out; sleep 1; mkdir out` failed with "File exists".

**Cause** The logs, the job's own stores and the trace each made their folder again, with its parents.

**Fix** Logs wait in memory while the folder around `WORK` is gone, until the command ends. So a script can remove it
before a launch, or once that launch's trace is there.

**Still open** For a trace no fix is possible. Take `./model; rm -rf out; sleep 9`, followed in one script by `mkdir out`,
and in another by a wait for `out/t.lag`. The tracer sees the same until then, and must fail one of them. It writes the trace.

During a launch the stores need some folder, or [saved windows would be lost](emptied_folder_loses_saved_windows.md).
They could move to one that lies higher up. That was not built: it would only put the same failure off until the launch's
end, and after a kill of the whole job the windows would lie where no document says. `mkdir -p` works.

**Test** `launch/logs_make_a_removed_folder_again`. `launch/tracer_makes_a_removed_folder_again` is expected to fail.
