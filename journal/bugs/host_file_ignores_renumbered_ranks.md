# `--host-file` misplaces the ranks of a CSV file that lacks some

**Found by.** An independent test of values, from input to reader.

**How it showed.** With timings of every second rank, 12 of 16 were put on a wrong host.

**Cause.** The slots were filled with the ranks after their renumbering.

**Fix.** Hosts are found by the file's own numbers. A list of nodes without slots is refused then, since the job's
size, and so the size of its blocks, is unknown.

**Test.** `tests/bugs/import/host_file_ignores_renumbered_ranks.py`.
