#!/usr/bin/python3
"""After one slow step, a rank stops marking steps while the others go on. Nothing is saved then for a minute or two,
and a host that is lost meanwhile takes all but the first 128 steps of that time.

Promise: while a run waits for a step that may never come, a lost host takes no more than its last seconds with it
(docs/windows.md#when-the-clock-takes-over).

Trigger: all ranks have one step of 6 s. From 9 s on, one makes calls but ends no step. The other host is lost at 30 s.
The control has no slow step.

Cause: the slow step puts off the change to ticks, and a leaf holds only two blocks. `ScheduleKeeper::choose` falls back
to the standby only if the silent rank holds up the very next step, and this one has sent 128 more.
"""
import shutil

from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    first = "s:50:180" if CONTROL else "s:50:20 l:6000:1 s:50:40"
    lab.launch([("h0", f"{first} s:50:480"), ("h1", f"{first} s:50:480"), ("h0", f"{first} n:50:480")])
    lab.at(30)
    lab.kill("agent-h1")
    lab.ranks[1].kill()
    shutil.rmtree(lab.rings("h1"))
    lab.ranks[0].wait()
    lab.await_end()
    seconds = sum(line["of"].get(1, 0) for line in lab.exact("work")) / 1e9
    return seconds >= 25, f"expected most of the lost rank's 30 s; came {seconds:.1f} s, and {gap_text(lab.gaps())}"


main(test)
