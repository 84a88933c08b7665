# A quoted value with `none` in it cut `srun --export` short

**Found by** An independent test of the fixes to `laggard run`, which had caused it.

**How it showed** The ranks lost that value's end, and all later variables.

**Cause** The list was split at every comma.

**Fix** Commas in quotes do not count, as for srun.

**Test** `quoted_none_cuts_export_list.py`.
