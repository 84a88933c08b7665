#!/usr/bin/python3
"""An early finisher's last work still turns a run to ticks if the others' steps get quicker without it.

Four ranks take 40 steps of 35 ms together, since rank 3 is the slowest. It then works for 4 s and finishes, and the
others go on at 20 ms. The first 10 s are saved as ticks, with those 40 equal steps. On a busy host, 2 runs of 3 did
so without any planted change of pace.

Promise: T12, docs/windows.md: a run keeps its steps if "a rank finishes early".
Trigger: the rank's work after its last step. CONTROL=1 has none.
Cause: `left_early` in steps_or_ticks.cc needs its usual step to be within 10% of the others' latest, and not of
theirs at that time.
"""
import json

from lib.programs import CONTROL, verdict
from lib.sleepers import answer, traces

[trace] = traces("""if (rank == 3 && step == 40) { sleep(%d); break; }
  WORK("solve", rank == 3 ? 0.035 : 0.02) if (step < 40) BARRIER""" % (0 if CONTROL else 4),
                 ranks=4, steps=500, marks=True)
cuts = [(of["cut"], of["steps"]) for of in json.loads(answer("info", trace))["cuts"]]
verdict(cuts == [("steps", 500)], "500 steps", cuts)
