#!/usr/bin/python3
"""Where the budget asks for wide blocks, a hang is never saved: all steps before it wait in the rings, and go if
the job is killed.

Trigger: a budget that puts the run on the fifth rung. The program ends 700 steps and hangs. CONTROL=1 has the usual
budget.
"""
from lib.cluster import CONTROL, main, wait_for


def test(lab):
    lab.cluster(flags=["--budget", "1GB" if CONTROL else 45000, "--expected-steps", 20000])
    lab.roles_for("h0")
    lab.launch([("h0", "s:20:700 h:90000:1")] * 12, {"MORE_REGIONS": "37"})
    lab.at(14)
    wait_for(lambda: lab.settled() == 700, 30, 1)
    settled = lab.settled()
    lab.roles["agent-h0"].terminate()
    lab.roles["agent-h0"].wait()
    return (
        settled == 700,
        (
            f"expected the 700 whole steps 6 s into the hang; got {settled} within 30 s "
            f"(and {sum(w['steps'] for w in lab.windows() if w['state'] == 'saved')} after a SIGTERM)"
        ),
    )


main(test)
