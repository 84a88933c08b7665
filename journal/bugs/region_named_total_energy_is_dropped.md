# Region named total_energy is dropped

**Found by** An independent test of the fixes to figures, by a model.

**How it showed** `replay` left out a file's largest timer, `total_energy`, with a remark. A run of 3.5 s was read as 1.1 s, and its overloaded rank was not found. Release 1.4.0 reads it rightly.

**Cause** `drop_named_totals` drops any region whose first word is `total` and that is at least the sum of the others, however much larger.

**Fix** Only a bare name such as `total` or `Total time (s)` is left out. One with further words is refused by name.

**Test** `tests/bugs/import/region_named_total_energy_is_dropped.py`.
