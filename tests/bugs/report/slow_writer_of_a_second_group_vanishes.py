#!/usr/bin/python3
"""In a coupled run, a checkpoint's one slow writer is named only if it is in the first group.

Promise: the report names the ranks that held a step up (A3, reading.md), and compares ranks within their group (A7).
Trigger: plain use. 12 ranks run one component and 4 another. In one step all write for 1 s, and rank 14 for 5 s, which
costs 26% of the run. The only finding is that all processes took longer. CONTROL=1 makes rank 2 the slow one.
It was right from a08bb065 until dd84482c.
Cause: has_stragglers() (slowdowns.cc) looks at replay.groups[0] alone.
"""
import numpy as np

from lib.answers import CONTROL, even_work, report, trace_of, verdict

slow = 2 if CONTROL else 14
work = even_work(np.random.default_rng(1), 200, 16, [50, 50, 1000])
work[:, 12:, 0] = work[:, :12, 1] = work[:90, :, 2] = work[91:, :, 2] = 0
work[90, slow, 2] *= 5
found = [(of["kind"], of["ranks"]) for of in report(trace_of(work))["findings"]]
verdict(("stalls", [slow]) not in found, f"a stall of rank {slow}", found)
