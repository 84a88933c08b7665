#!/usr/bin/python3
"""`diff --steps` calls identical timings slower by 12% or 539%, if one trace has wide windows: it sums other steps.

Trigger: one array replayed at full detail and in a budget that costs the steps their lists; `diff A B --steps
500-699`. Two runs over budget whose windows begin at different steps do the same. CONTROL=1 gives B the full
budget.
"""
import json

import numpy as np
from lib.answers import CONTROL, even_work, laggard, show, trace_of, verdict

work = even_work(np.random.default_rng(1), 2048, 256, [100, 50, 20], 0.1)
a, b = trace_of(work), trace_of(work, *([] if CONTROL else ["--budget", 30000]))
show("diff", a, b, "--steps", "500-699")
came = {
    steps: json.loads(laggard("diff", a, b, "--steps", steps, "--json").stdout)["verdict"]
    for steps in ("0-", "100-109", "500-699", "1000-1049")
}
verdict(set(came.values()) != {"same"}, "same each time", came)
