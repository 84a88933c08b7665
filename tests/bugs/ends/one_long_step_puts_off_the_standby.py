#!/usr/bin/python3
"""A program has one long step, such as a checkpoint. Later it stops marking steps, and goes on making calls. A host is
lost 12 s after that, and takes all of those 12 s with it. After a step of 12 s, it would take up to two minutes.

Promise: while a run waits for a step that may never come, "a lost host takes no more than its last seconds with it"
(docs/windows.md#when-the-clock-takes-over).

Trigger: the step of 3 s. The control has none.

Cause: standby_ticks (src/tree/schedule/schedule_chooser.cc) waits for `is_off_steps`, which longer_than_a_step
(src/agent/own_pace.cc) puts off for ten times the longest step so far.
"""
import shutil

from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    steps = "s:100:61" if CONTROL else "s:50:30 l:3100:1 s:50:30"
    lab.launch([(host, f"{steps} n:100:140") for host in ("h0", "h1")])
    lab.at(18.1)
    lab.kill("agent-h1")
    lab.ranks[1].kill()
    shutil.rmtree(lab.rings("h1"))
    lab.await_end()
    turns = sum(line["of"].get(1, 0) for line in lab.exact("count")) // 10**6
    return turns >= 131, f"expected rank 1's 181 turns, but for the last 5 s; came {turns}, and {gap_text(lab.gaps())}"


main(test)
