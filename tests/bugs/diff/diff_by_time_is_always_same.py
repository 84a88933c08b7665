#!/usr/bin/python3
"""`diff --steps 1s-4s` says `same` of a run that is three times as slow: it compares the range with itself.

Trigger: two finished runs of 400 steps, of 10 ms and of 30 ms; `diff A B --steps 1s-4s`. Any closed range of times
gives two equal wall times. CONTROL=1 gives the range in steps.
"""
import json

import numpy as np
from lib.answers import CONTROL, even_work, laggard, run_for_real, show, verdict

rng = np.random.default_rng(1)
a, _ = run_for_real(even_work(rng, 400, 2, [10]))
b, _ = run_for_real(even_work(rng, 400, 2, [30]))
steps = "100-299" if CONTROL else "1s-4s"
show("diff", a, b, "--steps", steps)
done = laggard("diff", a, b, "--steps", steps, "--json", check=False)
came = json.loads(done.stdout)["verdict"] if done.returncode == 0 else "a refusal"
verdict(came in ("same", "faster"), "slower, or a refusal", came)
