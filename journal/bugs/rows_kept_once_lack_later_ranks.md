# A host keeps its rows only once. A rank that starts there afterwards is in no file, so every step is lost

**Found by.** An independent test of salvage, by a model.

**How it showed.** A host runs two ranks of an ensemble one after the other, and is cut off from the middle of the first
until after the job. Between the two it keeps its rows. The second rank's are never kept, though its host and the disk
are sound. So the printed `close` can never complete the trace. Trigger: a cut of over 15 s at a moment when none of the
host's ranks runs.

**Cause.** A supervisor kept its rows once, and a file's existence counted as having them.

**Fix.** It keeps them again once processes that ran since have ended. The new file replaces the old unless it has fewer
ranks.

**Test.** `tests/bugs/salvage/rows_kept_once_lack_later_ranks.py`.
