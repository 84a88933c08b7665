# If the job's file system hangs at the end, no host keeps its rows anywhere, though each has a sound temporary folder

**Found by.** An independent test of salvage, by a model.

**How it showed.** WORK and RUN.JOB.rows lie beside the trace, so the hang that stops saving also stops the keeping of
rows. A disk that fails sends the rows to the temporary folder, but one that hangs is waited for until the batch job
ends. When it is back, the printed `close` has no rows, and every step since the last saved block is lost. Trigger:
writes and syncs in the job's folder hang from before the program's end until after the job's.

**Cause.** A host turned to its temporary folder only if the first disk failed, and had no time limit.

**Fix.** Each folder is written on a thread of its own, and given up once that has stood still for 5 s.
 A slow write goes on, and at worst makes a second copy.

**Test.** `tests/bugs/salvage/hung_file_system_keeps_no_rows_anywhere.py`.
