#!/usr/bin/python3
"""In a run of ticks, a rank that keeps to steps ends in one tick by its ring and in another by its segment.

The agent prints "internal error at src/segment/audit.cc: expected status.steps == end" as it seals. The simulation has
it as `--rough --counts --seed 83000567`.

Promise: a segment is read as its ring would be (docs/spec/segments.md).
Trigger: a rank with `windows` at `steps` starts after the run has turned to ticks, and is sealed in an outage.
CONTROL=1 leaves it `auto`.
Cause: a segment dated the end of a rank without ticks on the run's clock, and counted ticks by that time. Its ring did
not.
"""
import os
import subprocess
import time

from lib.cluster import CONTROL, SetUp, main, wait_for
from lib.orders import build, gaps_in


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    program = build(lab.folder)

    def rank(number, windows, orders):
        return subprocess.Popen([program, str(number), "2", orders],
                                env={**os.environ, "LAGGARD_WINDOWS": windows, "LAGGARD_RINGS": str(lab.rings("h0"))})

    first = rank(0, "clock", "s:20:400")
    if not wait_for(lambda: "cuts ticks" in lab.log("aggregator0"), 15):
        raise SetUp("no ticks began")
    time.sleep(2)
    lab.kill("aggregator0")
    rank(1, "auto" if CONTROL else "steps", "s:20:40").wait()
    first.wait()
    if not wait_for(lambda: "sealed" in lab.log("agent-h0"), 15):
        raise SetUp("nothing was sealed")
    lab.start("aggregator0")
    lab.await_end()
    print(lab.log("agent-h0"), lab.ask("info", "run").stdout, gaps_in(lab.windows()))
    errors = lab.log("agent-h0").count("internal error")
    return errors == 0, f"expected a segment that reads as its ring does; came {errors} failed audits"


main(test)
