#!/usr/bin/python3
"""With NO failure, giving back a host whose rank finished one step ahead loses the rest of the run.

Promises: T5, T8. Trigger: the rank on h1 ends 41 steps and finishes, and its agent gets SIGTERM. The others end 40, and
then write output for 14 s without a step. Cause: step 40 is not whole, so h1's row is only in its leaf. The run then
turns to ticks, and the leaf drops it and asks an agent that has gone. Only ticks and `saves_tail` heed
`leaving_rows_end`, and Agent::takes_tail_away asks for no ticks. All ticks wait for h1, and after 900 s are a gap.
CONTROL=1 lets h1 end 40 steps like the others.
"""
from lib.cluster import CONTROL, main, wait_for


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:50:40 n:50:280")] * 2 + [("h1", f"s:50:{40 if CONTROL else 41}")])
    lab.at(3)
    lab.stop("agent-h1")
    lab.books()
    has_ended = wait_for(lab.has_ended, 15, 0.5)
    turns = sum(line["of"].get(0, 0) for line in lab.exact("count")) // 1_000_000
    return has_ended and turns == 320, f"expected an end, and rank 0's 320 turns; ended: {has_ended}, {turns} turns"


main(test)
