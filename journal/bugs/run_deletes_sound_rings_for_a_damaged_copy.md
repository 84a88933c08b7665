# `run` takes a trace made from a damaged file of kept rows for whole, and deletes the sound rings and all kept rows

**Found by.** An independent test of salvage, by a model.

**How it showed.** The stores are out at the job's end, so each host keeps its rows. One page of one host's file reads
as zeros. That host is alive, and its rings are sound. Some 60 steps become a gap with the reason `missing`. `run` names
no damaged file, prints no `close`, and frees the rings, so the steps are lost for good. `close --rows` on such a file
warns and exits 1. Trigger: stores that are out at the end, and one lost page of a kept file.

**Cause.** `run` judged a trace by its end's marks alone, and salvage made none for damaged rows.

**Fix.** Salvage marks that end, so no writer on any host verifies it. After an outcome that is not verified, each host
reads its file back before its rings may go. If it is damaged, the host writes it again and keeps the rings, so the
printed `close` gives a whole trace.

**Test.** `tests/bugs/salvage/run_deletes_sound_rings_for_a_damaged_copy.py`.
