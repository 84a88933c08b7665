# A launcher that failed on every host was not run again

**Found by** A reading of the launcher's code, by a model.

**How it showed** The job had no trace.

**Cause** The coordinator left once its first launcher had failed and no host had joined.

**Fix** It tries for as long as the command runs, and once more after that.

**Test** `launch/launcher_that_fails_once_is_not_retried`.
