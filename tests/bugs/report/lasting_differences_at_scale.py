#!/usr/bin/python3
"""At 32,768 ranks, lasting differences of 6% are "no pattern", though they are named at 2,048.

Control: 2,048 ranks.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict, wall_ms

rng, ranks = np.random.default_rng(1), 2048 if CONTROL else 32768
work = even_work(rng, 64, ranks, [600, 300], 0.015) * (1 + 0.12 * (rng.random(ranks, np.float32) - 0.5))[None, :, None]
saving = 1 - wall_ms(work / work.mean(axis=0) * work.mean(axis=(0, 1))) / wall_ms(work)
findings = report(trace_of(work))["findings"]
verdict(not findings, f"a finding that saves {saving:.1%}", [f["title"] for f in findings])
