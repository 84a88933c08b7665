#!/usr/bin/python3
"""Two sets of ranks that are heavy in turn: fixing one "would save 604 ms" where it saves 14 s.

Trigger: day and night. Ranks 0-31 take twice as long for some steps, then ranks 32-63 for as many, and so on.
Control: only ranks 0-31 are ever heavy.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict, wall_ms

wrong = []
for half in (5, 12, 20):
    work = even_work(np.random.default_rng(1), 400, 64, [70, 30])
    fixed, day = work.copy(), np.arange(400) // half % 2 == 0
    work[day, :32, 0] *= 2
    if not CONTROL:
        work[~day, 32:, 0] *= 2
    for finding in report(trace_of(work))["findings"]:
        if finding["ranks"] not in (list(range(32)), list(range(32, 64))):
            continue
        after = work.copy()
        after[:, finding["ranks"]] = fixed[:, finding["ranks"]]
        true_s = (wall_ms(work) - wall_ms(after)) / 1e3
        if finding["most_ns"] / 1e9 < true_s / 2.5:
            wrong.append(f"{true_s:.1f} s, but: {finding['text']}")
verdict(wrong, "savings near the true ones", f"{len(wrong)} are far lower. {wrong[:1]}")
