#!/usr/bin/python3
"""With an idle rank, the same waiting is both a finding and "a further ... has no pattern".

Trigger: one rank without work (a manager, or a rank that got no cells), and the others even. The report says
"imbalance cost 5.14 s", "Evening it out would save 5.03 s" and "A further 3.85 s (19%) of waiting ... has no
pattern".
Control: rank 0 has a third of the others' work.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 200, 4, [70, 30])
work[:, 0] *= 1 / 3 if CONTROL else 0
answer = report(trace_of(work))
named = sum(min(f["least_ns"], f["dealt_out_ns"] or f["least_ns"]) for f in answer["findings"])
told, lost = (named + answer["unexplained_ns"]) / 1e9, answer["imbalance_ns"] / 1e9
verdict(
    told > 1.2 * lost,
    f"findings and the unexplained rest add up to the {lost:.2f} s of imbalance",
    f"{named / 1e9:.2f} s and a further {answer['unexplained_ns'] / 1e9:.2f} s",
)
