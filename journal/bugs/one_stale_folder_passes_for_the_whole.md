# Without a shared disk, `run` took one stale folder for the whole run

**Found by** an independent test of the launcher.

**How it showed** Half of the steps that a reader had seen were a gap. The trace passed as sound, and the kept rows were
deleted. This is what was left of the trace of gaps that was once seen on 1,000 machines.

**Cause** The writer swallowed the failure to ask the live stores if it saw one folder.

**Fix** The rule in [close_rows_drops_saved_windows](close_rows_drops_saved_windows.md). The live stores are asked
whenever the folders do not vouch. If they cannot either, the trace says so, nothing is deleted, and `run` prints the
command. The steps themselves cannot be had while the hosts are cut off.

**Test** `tests/bugs/salvage/one_stale_folder_passes_for_the_whole.py`, and
`tests/bugs/salvage/every_ending_keeps_its_windows.py`.
