#!/usr/bin/python3
"""Ticks are saved as zero for a rank that was still in a region, and it is said to have finished.

Trigger: all ranks end 30 steps inside a region that stays open (LAGGARD_SCOPE, laggard_begin_lasting or
laggard_outside). Two stay in it for 4 s more and finish. The others go on without steps, and then end
thousands at once, so the run turns to ticks. Their agent is held still during that burst.
CONTROL=1 has the two add a time after their last step, which keeps them off that list.
"""
import os
import signal

import lib.cluster
from lib.cluster import CONTROL, gap_text, main

# `work` stays open throughout, and a turn of the kind h makes no call.
lib.cluster.APP = lib.cluster.APP.replace(
    "laggard_begin(work);", "if (turns == 0) laggard_begin_lasting(work);"
).replace(
    "laggard_end(work);", "if (kind == 'h') continue;"
)


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    ends_early = ("h1", f"s:100:30 {'n' if CONTROL else 'h'}:4000:1")
    lab.launch([("h0", "s:100:30 n:100:150 s:0:20000")] * 2 + [ends_early] * 2)
    if os.environ.get("PAUSE"):
        lab.at(14)
        lab.signal("agent-h1", signal.SIGSTOP)
        lab.at(22)
        lab.signal("agent-h1", signal.SIGCONT)
    # A look in the middle of the burst would save its first steps as steps, and the 4 s as a tail.
    lab.at(17)
    lab.signal("agent-h0", signal.SIGSTOP)
    lived = lab.books()[2]["lived_ns"] / 1e9
    lab.signal("agent-h0", signal.SIGCONT)
    lab.await_end()
    work = sum(line["of"].get(2, 0) for line in lab.exact("work")) / 1e9
    step = next(d["step"] for d in lab.lines("info", lab.run)[0]["departures"] if d["ranks"][0]["first"] == 2)
    ended = sum(w["wall_ns"] for w in lab.windows() if w["first_step"] < step) / 1e9
    return (
        abs(work - lived) < 0.5 and abs(ended - lived) < 2 and not lab.gaps(),
        (
            f"expected rank 2 at work for {lived:.1f} s; got {work:.1f} s, a finish at {ended:.1f} s, "
            f"and {gap_text(lab.gaps())}"
        ),
    )


main(test)
