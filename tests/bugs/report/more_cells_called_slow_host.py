#!/usr/bin/python3
"""A host whose ranks have more cells is called a slow host, though times alone cannot tell the two apart.

Trigger: every region takes half again as long on one host. CONTROL=1 has that in one region only.
"""
import numpy as np
from lib.answers import CONTROL, even_work, hosts_of, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 100, 128, [300, 200, 150, 100], 0.02)
work[:, 48:64, :1 if CONTROL else 4] *= 1.5
first = report(trace_of(work, *hosts_of(128, 16)))["findings"][0]
verdict(first["ranks"] != list(range(48, 64)) or "overloaded" not in first["title"].lower(),
        "a finding that allows for more work", first["text"])
