# The CSV export of a trace with over 256 regions does not replay

**Found by.** An independent test of the fixes to the readers, as a lead.

**How it showed.** `replay` refused the export with "there are more than 256 regions".

**Cause.** Blocks can name different regions, so a trace can have more than one process can record.

**Fix.** An export may have as many as a trace. As in a block, the 254 with the largest values keep their names, and
the rest are added to `other work` and `other waits`, which `replay` says. Giving each rank only its own regions would
not do, since a decoded zero need not be zero. Other files keep their limit. Exports were then still refused from 8,128 regions on, since a row had 13 bits for
its region. It now has 20.

**Test.** `tests/bugs/import/export_of_many_regions_does_not_replay.py`, which fails without the fix, and `Csv.AnExportOfVeryManyRegionsKeepsAllItsTime`.
