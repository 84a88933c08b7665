#!/usr/bin/python3
"""When a few ranks write one after another, the same time is in two findings: "Taking turns" and "Slowdown".

Trigger: every tenth step, ranks 0, 16, 32 and 48 write for 100 ms each in turn, while all others wait. That is 16 s
of the run. The findings offer 12 s for the turns, 12 s for a slowdown in the barrier, and up to 4 s for the
writing.
CONTROL=1 has the four write at once, for 400 ms.
"""
import numpy as np

from lib.answers import CONTROL, even_work, replay, report, verdict, with_barrier

work = np.concatenate([even_work(np.random.default_rng(2), 400, 64, [60, 30, 10]), np.zeros((400, 64, 1))], 2)
each_ms = 400 if CONTROL else 100
work[::10, ::16, 3] = each_ms
ms = with_barrier(work)
ms[::10, :, -1] += 400 - each_ms
findings = report(replay(ms, ["r0", "r1", "r2", "write", "barrier"]))["findings"]
least_s = sum(of["least_ns"] for of in findings) / 1e9
verdict(
    least_s > 17,
    "savings of at most the 16 s that the writing takes",
    f"at least {least_s:.1f} s: {[(of['kind'], round(of['least_ns'] / 1e9, 1)) for of in findings]}",
)
