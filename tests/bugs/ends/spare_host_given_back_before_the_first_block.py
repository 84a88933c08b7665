#!/usr/bin/python3
"""With NO failure, giving back an unused host before the first block is saved loses the whole trace.

Promises: T5, T8. Trigger: the rank on h1 finishes at once without entering a region, and its agent gets SIGTERM. The
others mark no steps, so the run turns to ticks at its end (or after 120 s). A failover during a long set-up does the
same. Cause: Root::owes_departures and BlockJob::take_census list departures only once a step is saved, and a rank
without a tail asks for no ticks. The new leaf then waits for the agent that has gone.
CONTROL=1 lets that rank enter one region.
"""
from lib.cluster import CONTROL, main, wait_for


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "n:50:260")] * 2 + [("h1", "n:100:1" if CONTROL else "i:100:1")], {"NO_WAIT_REGION": "1"})
    lab.at(2)
    lab.stop("agent-h1")
    lab.books()
    has_ended = wait_for(lab.has_ended, 15, 0.5)
    turns = sum(line["of"].get(0, 0) for line in lab.exact("count")) // 1_000_000
    return has_ended and turns == 260, f"expected an end, and rank 0's 260 turns; ended: {has_ended}, {turns} turns"


main(test)
