# After 63 missed ends, later regions' time went to the wrong one

**Found by** an independent test of the recorder and its MPI library.

**How it showed** A wait of 1.0 s went to a work region.

**Cause** Past the limit of depth, any end only counted the excess down, whichever region it named.

**Fix** The recorder notes which regions were begun too deep. An end of any other closes that region and all inside it, as it
does within the limit.

**Test** `tests/bugs/in_process/missed_ends_swallow_later_regions.py`, also with `SCOPE=1`.
