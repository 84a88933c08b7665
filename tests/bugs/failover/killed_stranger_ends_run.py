#!/usr/bin/python3
"""A second job that was started under a live run's name, and then killed, makes the root END the live run while its
ranks go on.

Trigger: a job of the same size is started by mistake with the same cluster file, and killed after 2 s. Its agent
stays, as agents do until the run's end. Later a leaf starts afresh: here since the ticks get longer, with no fault
at all, and then since the root is restarted a few times. CONTROL=1 lets the second job finish instead of killing
it.
"""
import os
import signal
import time

from lib.cluster import CONTROL, gap_text, main


def test(lab):
    env = {"LAGGARD_WINDOWS": os.environ.get("WINDOWS", "clock")}
    lab.cluster()
    lab.roles_for("h0")
    lab.launch([("h0", "s:100:500")] * 8, env)
    live, t0 = dict(lab.ranks), lab.t0
    lab.at(1)
    lab.agent("h1")
    lab.launch([("h1", "s:100:20" if CONTROL else "s:100:500")] * 8, env)
    lab.at(2.5)
    for process in lab.ranks.values():
        process.send_signal(signal.SIGKILL)
    lab.ranks, lab.t0 = live, t0
    ended_at = None
    for second in range(5, 48):
        lab.at(second)
        if lab.has_ended():
            ended_at = second
            break
        if second >= 20 and second % 4 == 0:
            name = f"aggregator{lab.root()}"
            lab.say(f"restarting {name}")
            lab.kill(name)
            time.sleep(0.5)
            lab.start(name)
    lived = max(book["lived_ns"] for book in lab.books()) / 1e9
    lab.await_end()
    gaps, elapsed = lab.gaps(), lab.saved_until()
    return not gaps and elapsed > lived - 1, (
        f"expected all {lived:.0f} s of the live run, none of whose ranks died; got {elapsed:.1f} s and"
        f" {gap_text(gaps)}"
        + (f": its end was saved by second {ended_at}" if ended_at else "")
    )


main(test)
