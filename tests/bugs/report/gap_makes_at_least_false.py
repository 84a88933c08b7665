#!/usr/bin/python3
"""A gap turns a finding's typical stall into a false "at least".

Trigger: stalls of unequal length, at full detail, with a gap of two steps among them. The control has no gap.
Replay::is_summed() (src/analysis/sample/replay.h:131) has the same mistake, which widens savings to ranges.
"""

import re

from lib.views import CONTROL, main, ns_in, replay, report


def check():
    import numpy as np

    random = np.random.default_rng(1)
    work = 20e6 * (1 + 0.01 * random.standard_normal((300, 32, 1)))
    stalls = dict(zip((15, 41, 83, 110, 171, 204, 229, 281), (200, 80, 190, 90, 210, 100, 180, 85)))
    for place, (step, ms) in enumerate(stalls.items()):
        work[step, (7 * place + 3) % 32] += ms * 1e6
    if not CONTROL:
        work[140:142] = np.nan
    [text] = [of["text"] for of in report(replay("t.lag", work))["findings"] if of["kind"] == "stalls"]
    bound = re.search(r"at least (.*?) at a time.*?, in (\d+) steps", text)
    right = not bound or sum(ms * 1.05e6 >= ns_in(bound[1]) for ms in stalls.values()) >= int(bound[2])
    return right, f"no lower bound that stalls of {sorted(stalls.values())} ms break", repr(text)


main(check)
