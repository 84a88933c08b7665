# `--host-file` misplaces ranks that count from 1

**Found by.** An independent test of the fixes to the answers and the readers.

**How it showed.** Ranks 1 to 8 on hosts of four slots were shifted by one, or the right file was refused.

**Cause.** [The fix for absent ranks](host_file_ignores_renumbered_ranks.md) took such a file for one that lacks rank
0.

**Fix.** Ranks from 1 to N count from 1, and `replay` says so, unless the host file has exactly N + 1 places.

**Test.** `tests/bugs/import/ranks_from_1_get_wrong_hosts.py`.
