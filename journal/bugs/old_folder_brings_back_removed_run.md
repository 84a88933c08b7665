# A restored folder wrecked a newer run that had a removed run's name

**Found by** an independent test of the stores and the operator's tools.

**How it showed** The two healthy stores stopped committing, and readers got the removed run.

**Cause** Marks were compared by their count of records.

**Fix** A mark now has its log's origin, the first record's checksum, and marks of different origins are never compared.
A starting store yields to a peer that has merged the run, or to two that agree, and renames its log. A store without
the run takes it only from a merged peer, or it could make a majority for the old one. Folders of earlier releases get
their origin as they are opened, which costs two small reads for each run at the start. If one store has each log and
the third neither, all at their start, `runs` asks the operator.

**Test** `tests/bugs/stores/old_folder_brings_back_removed_run.py`, and `tests/test_stores.py`.
