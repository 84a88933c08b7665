#!/usr/bin/python3
"""`diff` calls a killed run slower though each of its steps is twice as fast.

Both runs set up for 2 s. A then takes 150 steps of 30 ms. B takes 15 ms a step and is killed after 30. `diff` says
"B is slower: a step takes 82 ms against 44 ms". With `--steps 0-29` it says faster.

Promise: A6, docs/diff.md: it "says whether B took less time than A". The average step that decides for an
unfinished run must be of comparable steps.
Trigger: the first step holds a set-up. CONTROL=1 has none.
Cause: `Comparison` divides each run's time by its own number of steps, so the same set-up weighs five times as much
in B. `steps_are_alike` holds for any run that was cut short.
"""
import json
import os

from lib.programs import CONTROL, LAGGARD, call, verdict
from lib.sleepers import traces

BODY = """if (step == 0) WORK("set_up", %d)
  if (step == %d) { if (rank == 0) break; _exit(1); }
  WORK("solve", %f) BARRIER"""
for out, last, seconds in (("a.lag", -1, 0.03), ("b.lag", 30, 0.015)):
    os.rename(traces(BODY % (0 if CONTROL else 2, last, seconds), ranks=4, steps=150, marks=True)[0], out)
answer = json.loads(call([LAGGARD, "diff", "a.lag", "b.lag", "--json"]).stdout)
verdict(answer["verdict"] in ("faster", "unknown"), "faster, with steps of 15 ms against 30 ms",
        f"{answer['verdict']}, {answer['b']['step_ns'] / 1e6:.0f} ms against {answer['a']['step_ns'] / 1e6:.0f} ms")
