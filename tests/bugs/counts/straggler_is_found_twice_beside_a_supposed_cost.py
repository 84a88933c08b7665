#!/usr/bin/python3
"""One straggler gets two findings where half of the hosts have a lower count.

All ranks take 30 ms but one, which takes 45. The count has no bearing on the time.

Promise: A11, docs/reading.md: no time is in two findings.
Trigger: one host of two has half the count. CONTROL=1 gives all the same.
"""
import numpy as np

from lib.answers import CONTROL, report, verdict
from lib.counted import counted_trace

work = np.full((200, 16, 1), 30.0)
work[:, 13] = 45
messages = np.where(np.arange(16) < (0 if CONTROL else 8), 500, 1000)
came = [of["kind"] for of in report(counted_trace(work, ["solve"], {"messages": messages}))["findings"]
        if of["ranks"] == [13]]
verdict(len(came) != 1, "one finding of rank 13", came)
