# Replayed export loses finishes in a window

**Found by** An independent test of the readers, by a model.

**How it showed** Ranks that finished at step 1,500 finished at 1,600 in the replayed export.

**Cause** A row said only whether its rank was there in the window's first step.

**Fix** The column `ran_steps` gives the steps of a window that a rank ran, and `replay` shares its time among those. Only exports that need the column have it.

**Test** `tests/bugs/import/replayed_export_loses_finishes_in_a_window.py`.
