#!/usr/bin/python3
"""After one long step, however long ago, a program that stops marking steps and is killed loses all that time.

Promise: the time after the last step is in ticks or in the tail, and a kill loses at most 2.6 s of it.
Trigger: steps of 0.1 s, of which one takes 4 s, as with a checkpoint. STOP=1 suspends the ranks for 4 s instead. After
the last step come 12 s of short calls, and a kill. LONG=1 has a step of 20 s, and 140 s of calls.
CONTROL=1 has no long step.
"""
import os
import signal

from lib.cluster import CONTROL, main

PAUSE, TAIL = (20, 140) if os.environ.get("LONG") else (4, 12)


def test(lab):
    stops = os.environ.get("STOP")
    lab.cluster()
    lab.roles_for("h0")
    middle = f"s:100:{PAUSE * 10}" if CONTROL or stops else f"l:{PAUSE * 1000}:1"
    lab.launch([("h0", f"s:100:20 {middle} s:100:40 n:50:9000")] * 2)
    for moment, number in [(2, signal.SIGSTOP), (2 + PAUSE, signal.SIGCONT)] if stops and not CONTROL else []:
        lab.at(moment)
        for rank in lab.ranks.values():
            rank.send_signal(number)
    lived = 6 + PAUSE + TAIL
    lab.at(lived)
    for rank in lab.ranks.values():
        rank.kill()
        rank.wait()
    lab.await_end()
    info = lab.lines("info", lab.run)[0]
    seconds = lab.saved_until() + sum(min(tail["ns"]) for tail in info["tails"] if tail["region"] == "work") / 1e9
    return lived - 2.7 < seconds < lived + 1 and lab.length() < lived + 1, (
        f"expected {lived} s less 2.6 at most; got {seconds:.1f} s of {lab.length():.1f}")


main(test)
