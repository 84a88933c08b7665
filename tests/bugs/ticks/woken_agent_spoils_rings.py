#!/usr/bin/python3
"""An agent that was paused, and replaced by a second one, spoils the rings when it wakes: over a hundred steps
become gaps with false causes.

Trigger: a host's agent is paused. The operator starts another with the same command, and saving goes on well. After
the rings have gone round once, the first agent wakes. CONTROL=1 kills it instead.
"""
import signal

from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    lab.launch([("h0", "s:25:1600")] * 4, {"LAGGARD_RING_BYTES": "30000"})
    lab.at(3)
    first = lab.roles["agent-h0"]
    first.send_signal(signal.SIGSTOP)
    lab.at(4)
    lab.start("agent-h0")
    lab.at(22)
    before = lab.gaps()
    first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
    lab.books()
    lab.await_end()
    gaps = lab.gaps()
    return (
        not gaps,
        (
            f"expected no gap, as an agent was at work throughout ({gap_text(before)} before the first woke); "
            f"got {sum(gap['steps'] for gap in gaps)} steps in gaps: {gap_text(gaps)}"
        ),
    )


main(test)
