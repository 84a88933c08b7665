# One unreadable sector of a log was told as 198 repaired records

**Found by** a second independent test of the operator's tools.

**How it showed** The sector was mended, but each sound record before it was blamed too.

**Cause** The scrubber reads 2 MiB at once, and blamed the first record for any failure.

**Fix** After a failure, records are read one by one up to the bad one. `close --data` gains from that too.

**Test** `tests/bugs/stores/bad_sector_in_log_blames_sound_records.py`.
