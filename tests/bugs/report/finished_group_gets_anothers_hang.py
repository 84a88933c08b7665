#!/usr/bin/python3
"""`report --group` gives a group that had finished the hang of another group.

The ice finishes after 1.3 s. The ocean then hangs for 5 s and is killed. `report --group ice` says that the run
took 6.3 s, 80% of it idle, and its one finding is the ocean's hang. Likewise it says of a group without tails that
"processes went on for up to 4.00 s ... and may have hung" if another group has some.

Promise: A7, docs/groups.md: `--group` "makes every figure one of that group alone".
Trigger: the hang follows the last saved step. With CONTROL=1 the ocean ends one more step first, and the ice is
told 1.3 s.
Cause: `explain_hang_after_steps` and `time_after_steps_ns` in hang.cc go by the whereabouts and tails of all ranks.
"""
import json

from lib.programs import CONTROL, LAGGARD, call, verdict
from lib.sleepers import traces

[trace] = traces("""if (step == 0) laggard_set("group", rank < 2 ? "ice" : "ocean");
  WORK(rank < 2 ? "floes" : "currents", 0.02) BARRIER laggard_step();
  if (step < STEPS - 1 || rank < 2) continue;
  if (%d) { WORK("currents", 0.02) laggard_step(); }
  alarm(5);
  if (rank == 2) WORK("currents", 60) else RECEIVE""" % CONTROL, ranks=5, steps=60, marks=False)
answer = json.loads(call([LAGGARD, "report", trace, "--group", "ice", "--json"]).stdout)
strangers = [found["text"] for found in answer["findings"] if 2 in found["ranks"]]
verdict(not strangers and answer["wall_ns"] < 5e9, "1.3 s, and no finding about the ocean",
        f"{answer['headline']} {strangers}")
