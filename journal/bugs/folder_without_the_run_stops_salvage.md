# A folder that never had the run kept `close` from passing a damaged record

**Found by** an independent test of the operator's tools.

**How it showed** With one damaged record, `close --data` wrote no trace if one of the folders had no log of the run.

**Cause** The search for the next sound record opened every folder's log.

**Fix** It looks only in those that hold the damaged record.

**Test** `tests/bugs/salvage/folder_without_the_run_stops_salvage.py`.
