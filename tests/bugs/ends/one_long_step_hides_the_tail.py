#!/usr/bin/python3
"""After one long step, however long ago, a program that stops marking steps and is killed loses all that time.

Promise: docs/windows.md: a program that "stops marking steps but goes on making calls" turns to the clock "after 120 s,
or after 5 s if it then hangs or ends", and a kill then loses at most 2.6 s.
Trigger: steps of 0.1 s, of which one takes 4 s, as with a checkpoint. STOP=1 suspends the ranks for 4 s instead. After
the last step come 12 s of short calls, and a kill. LONG=1 has a step of 20 s, and 140 s of calls.
CONTROL=1 has no long step.
Cause: describe_tail() asks for ten times `longest_step_ns`, which never fades, and has no upper limit. So a job that
was once suspended for an hour saves nothing of ten hours after its last step, and marks no gap.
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
    seconds = lab.lines("info", lab.run)[0]["elapsed_ns"] / 1e9
    return seconds > lived - 2.7, f"expected {lived} s less 2.6 at most; got {seconds:.1f} s and {len(lab.gaps())} gaps"


main(test)
