#!/usr/bin/python3
""""No process or host stands out" is said of a trace without waits, and of one step, which cannot show that.

Trigger: even work without any wait, and even totals. CONTROL=1 has steps and waits, and expects the all-clear.
"""
import numpy as np
from lib.answers import CONTROL, even_work, flowing, laggard, replay, trace_of, verdict

work = even_work(np.random.default_rng(1), 100, 16, [60, 30], 0.005)
traces = [trace_of(work)] if CONTROL else [replay(work, ["r0", "r1"]), trace_of(work.sum(0, keepdims=True))]
pages = [flowing(laggard("report", trace).stdout) for trace in traces]
came = [("stands out" in page or "which is good" in page, "no all-clear" in page) for page in pages]
verdict(any(each != (CONTROL, not CONTROL) for each in came), f"an all-clear: {CONTROL}", came)
