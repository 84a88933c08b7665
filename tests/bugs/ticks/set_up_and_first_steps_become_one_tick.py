#!/usr/bin/python3
"""A program's set-up and its first hundred steps are saved as one window of over 8 s, which readers call a tick of 40
ms.

An unmodified program ends its steps with MPI_Pcontrol, after a set-up of 5 s. Rank 1 takes 220 ms for 20 in step 50.
The run turns to ticks at 3 s and back to steps at about 8.5 s, and saves none of the 200 ticks between. `info` says
"ticks of 40.0 ms in 0". The stall is in no list and no finding, and `report` calls the set-up "Stalls" and advises
looking for a daemon. The same program without MPI_Pcontrol keeps its ticks. After a set-up of 14 s the window is 7.3 s
long.

Promises: B3 (a lag of 3x for 200 ms stays visible), docs/windows.md (a young run's ticks are 10 to 80 ms), A4.
Trigger: a set-up of over 3 s before the first MPI_Pcontrol. There is no fault. CONTROL=1 has a set-up of 1 s.
Cause: the return to steps saved only ticks that had reached the leaves. Those of a sampled program wait up to 5 s for
their names, and the window that leads back took them in.
"""
from lib.programs import CONTROL, verdict
from lib.input_reader import answer, trace

trace(1 if CONTROL else 5, 300, "solve(rank == 1 && step == 50 ? 0.22 : 0.02)", "MPI_Pcontrol(2)")
longest = max(answer("windows"), key=lambda window: window.get("wall_ns", 0))
# `stragglers` lists a stall in ticks only if it fills two of them, which for this one depends on their phase.
leads = []
for line in answer("slowest", "--total"):
    work = dict(zip(line["ranks"], line["ns"]))
    leads.append(work.pop(1, 0) - max(work.values(), default=0))
stall = max(sum(leads[first:first + count]) for first in range(len(leads)) for count in range(1, 7)) / 1e9
verdict(0.1 < stall < 0.4 and longest["wall_ns"] < 3e9,
        "rank 1's stall of 200 ms in the exact lists, and no window of 3 s",
        f"a lead of {stall:.2f} s, and window {longest['first_step']} of {longest['wall_ns'] / 1e9:.2f} s, cut by "
        f"{longest['cut']}, which ends with the program's step {longest['label']}")
