# Two launches that began together under one name were mixed

**Found by** A reading of the code.

**How it showed** Two launches with one `TORCHELASTIC_RUN_ID` and different ports each got a trace with one rank of the
other, unmarked. So did two programs that each task of a step ran side by side. Without an id, PyTorch's two were refused.

**Cause** A name was trusted to be used by one launch at a time. `MASTER_PORT` only judged folders that had been filled by
the order of arrival.

**Fix** Where `RANK` numbers the ranks, the port is part of what a folder is claimed by, so such launches are sorted however
they interleave. A process that finds another of its name and rank alive, and does not descend from it, marks both folders.
Those launches are then judged like nameless ones.

Doubting every launch of that name would have cost a program its trace for the workers that it starts.

**Test** `launches_of_one_name_mix.py`, which failed before.
