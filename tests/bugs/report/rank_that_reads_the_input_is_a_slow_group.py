#!/usr/bin/python3
"""Rank 0 reads the input before all ranks solve together, and is told as a component that needs more processes.

All four ranks of one unmodified program spend 4 s in `solve`. Before that, rank 0 reads for 6 s while the others wait
in MPI_Bcast. `report` and the answer of `run` say "Slow group: read_input (rank 0) spent 100% of the time, against
little for the mean of main ... give that group more of the processes", and the headline's cost of imbalance becomes "at
most 4.51 s". There is no such group: `info` lists none, and `--group read_input` is refused. With marked steps the same
work is told rightly as an overloaded rank 0.

Promises: A7 and docs/groups.md (ranks are apart only if each spends under 2% in the other's main region), A3.
Trigger: a serial phase that is a part of the run; 1 s can be enough. There is no fault. CONTROL=1 reads nothing.
Cause: groups are sought again in each part of a run. The waiting ranks had microseconds in `main`, and only a rank
with no work at all counted as idle.

Release 1.4 made the two traces of that program. Fresh ones show the bug only now and then, and on a busy machine lost
cores rightly come first.
"""
from lib.answers import CONTROL, findings_of_kept, verdict

findings = findings_of_kept("rank_0_reads_nothing" if CONTROL else "rank_0_reads_first")
first = (findings or [{}])[0]
right = (CONTROL or first.get("ranks") == [0]) and all(each["kind"] != "slow_group" for each in findings)
verdict(not right, "rank 0's reading as the first finding, and no slow group", first.get("text"))
