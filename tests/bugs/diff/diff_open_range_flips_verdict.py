#!/usr/bin/python3
"""Over budget, `diff --steps 100-` calls a run that is 15% faster "slower (+69%)".

Trigger: B does A's job in half as many, longer steps. The user leaves out the warm-up. Both have widened windows.
CONTROL=1: the default budget.
"""
import json

import numpy as np
from lib.answers import CONTROL, even_work, laggard, show, trace_of, verdict

rng = np.random.default_rng(3)
a = trace_of(even_work(rng, 1000, 256, [60, 40], 0.1), *([] if CONTROL else ["--budget", 20000]))
b = trace_of(even_work(rng, 500, 256, [100, 70], 0.1), *([] if CONTROL else ["--budget", 12000]))
came = {
    first: json.loads(laggard("diff", a, b, "--steps", f"{first}-", "--json").stdout)["verdict"]
    for first in range(0, 160, 20)
}
show("diff", a, b, "--steps", "100-")
verdict(set(came.values()) != {"faster"}, "faster from whichever step", came)
