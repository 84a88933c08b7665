#!/usr/bin/python3
"""A finding says that ranks 0-3 took 43.0 ms a step "against 18.0 ms for the others". The only other took 15.2 ms.

The trace is of five independent ranks that take 40, 40, 140, 40 and 15 ms in solve.
Promise: every claim of a finding is measured before it is stated (docs/reading.md).
Trigger: ranks 2 and 4 are killed. With CONTROL=1 only the steps before that are read.
Cause: only findings of overload ended with the last of their peers. Lasting differences went on, against stand-in
values.
"""
import re

from lib.answers import CONTROL, report, verdict
from lib.sheet import kept

findings = report(kept("quick_rank_dies"), *["--steps", "0-89"] * CONTROL)["findings"]
said = [float(ms) for f in findings
        for ms in re.findall(r"ranks 0-3, took .* against ([\d.]+) ms for the others", f["text"])]
wrong = any(abs(ms - 15.2) > 0.8 for ms in said) or not any(2 in f["ranks"] for f in findings)
verdict(wrong, "rank 2's finding, and 15.2 ms if rank 4's time is given", f"{said}")
