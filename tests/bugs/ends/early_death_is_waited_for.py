#!/usr/bin/python3
"""A rank that died before the first saved step is waited for again, so the run does not end for 900 s.

Promises: T1, T5, T6. Trigger: a rank dies in its first step, its agent is stopped after the gaps have been marked, and
the root is restarted. Cause: BlockJob::take_census notes departures in the ledger only once a step has been saved,
which after such a death never happens. The new leaf waits for the agent: no more gaps are marked, and no end.
CONTROL=1 lets the rank die after its first steps.
"""
from lib.cluster import CONTROL, main, wait_for


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:50:300"), ("h1", "s:50:10 l:60000:1" if CONTROL else "l:60000:1")])
    lab.at(1)
    lab.ranks[1].kill()
    lab.at(3)
    lab.stop("agent-h1")
    lab.at(12)
    lab.restart_root()
    lab.ranks[0].wait()
    has_ended = wait_for(lab.has_ended, 15, 0.5)
    return has_ended, f"expected an end after 300 steps; ended: {has_ended}, {lab.settled()} steps settled"


main(test)
