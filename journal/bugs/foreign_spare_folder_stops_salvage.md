# Another user's folder was taken for kept rows

**Found by** a second independent test of the operator's tools.

**How it showed** `run` wrote no trace, and the command that it printed named the same folder.

**Cause** As in [run_empties_folder_behind_a_link](run_empties_folder_behind_a_link.md).

**Fix** The same check. `close` still takes another user's rows, but not beside one's own.

**Test** `tests/bugs/salvage/foreign_spare_folder_stops_salvage.py`.
