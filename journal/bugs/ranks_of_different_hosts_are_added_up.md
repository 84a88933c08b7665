# Rows of one rank number on different hosts are added up as calls of one process

**Found by** an independent test of the readers, by a model.

**How it showed** Four hosts each number their GPUs 0 to 3, and the file has a `host` column. `replay` notes that rank 0 is on two hosts, drops the hosts, and adds the 16 processes up to four. The run of 0.5 s is told as 2 s, with status 0.

**Cause** `check_are_calls` does not ask whether two rows of one step, rank and region name different hosts. This comes from reading the code.

**Fix** Rows are not added up if a rank has two hosts. The file is refused, with the column.

**Test** `tests/bugs/import/ranks_of_different_hosts_are_added_up.py`.
