# One bad bit in the only folder's first record kept `close --rows` from saving any rows

**Found by** an independent test of the operator's tools.

**How it showed** After 25 s it blamed the rows, and the trace had 64 of 100 steps.

**Cause** The run goes on in a copy of its log, and a root needs the header. Only readers of files rebuilt that.

**Fix** Salvage rebuilds it too, if the second record's link proves the result. It still warns of the folder's damage. With the second record
damaged as well, nothing proves those bytes. The file then keeps the damage, and the root gets the header as a reader would, from a later record's copy.

**Test** `tests/bugs/salvage/damaged_first_record_stops_kept_rows.py`.
