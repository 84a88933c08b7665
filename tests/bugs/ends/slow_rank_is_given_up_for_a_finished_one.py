#!/usr/bin/python3
"""With no failure at all, a rank's one slow step and the 63 after it become a gap, because another rank has finished.

Rank 0 does its 1,300 steps and finishes. Rank 1 spends 18 s in step 20. No ring can overflow: rank 0 records no more,
and rank 1's is nearly empty. Yet the root gives rank 1's rows up as `missing`, "rows did not arrive in time", so the
one straggler of the run is erased.

Promises: T7 (a slow process whose agent is in touch is never given up), B3, T6.
Trigger: ranks that keep their steps (`windows` at `steps`, or handles), one of which has finished seven eighths of
the running ranks' ring ahead, and a step of over 10 s. CONTROL=1 gives both ranks 1,000 steps.
Cause: the root took the steps of the rank that was furthest on for the fill of a ring, even if that rank had finished.
"""
from lib.case import CONTROL, new_folder, verdict
from lib.orders import gaps_in, lines, trace

steps = 1000 if CONTROL else 1300
out, _ = trace(new_folder(), [f"r:150 s:2:{steps}", f"r:150 s:2:20 s:18000:1 s:2:{steps - 21}"],
               env={"LAGGARD_WINDOWS": "steps"})
gaps = gaps_in(lines("windows", out))
longest = max(line["ns"][0] for line in lines("slowest", out, "--regions", "solve")) / 1e9
verdict(gaps == "no gap" and longest >= 18, "no gap, and rank 1's step of 18 s",
        f"{gaps}, and a longest step of {longest:.2f} s")
