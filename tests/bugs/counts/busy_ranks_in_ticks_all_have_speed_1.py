#!/usr/bin/python3
"""In ticks, ranks that never wait all get the speed 1, and their units cost nothing.

Eight workers take tasks for 4 s, count each, and never wait. A task takes 10 ms, and on rank 2 it takes 20 ms. The
exported costs have a `unit_ns` of 0 and the speed 1.0 for all, with nothing in `unmeasured` or `unsure_ns`.
`report` has no finding.

Promise: C6, C7, docs/counts.md: the costs give the time of a unit and each rank's speed. "A program that ends no
steps must therefore add its cells in each pass of its loop."
Trigger: the clock cuts the run. With CONTROL=1 each task is a step.
Cause: `fit` looks for a slope of time over units. Every busy rank fills its ticks, so there is none, and all time
passes for fixed. `speeds_of` then divides a tick by a tick.
"""
import json

from lib.programs import LAGGARD, call, verdict
from lib.sleepers import traces

[trace] = traces("""if (!MARKS && rank == 2 && step % 2) continue;
  WORK("task", rank == 2 ? 0.02 : 0.01) laggard_count_add(laggard_count("tasks"), 1);""", ranks=8, steps=400)
[costs] = json.loads(call([LAGGARD, "export", trace, "--format", "costs"]).stdout)["groups"]
verdict(costs["speeds"][2] < 0.7 * costs["speeds"][0] and (costs["unit_ns"]["tasks"] or 0) > 8e6,
        "10 ms a task, and half the speed for rank 2", f"{costs['unit_ns']} and {costs['speeds']}")
