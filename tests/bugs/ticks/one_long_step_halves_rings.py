#!/usr/bin/python3
"""After one value of 4.3 s, long since saved, an agent's outage of 60% of the rings makes a gap that says the rings
were nearly full.

Trigger: the first step spends 5 s in one region, as set-up or a checkpoint does, in a run with `windows` at `steps`
(or with handles, or through laggard_add). Much later one host's agent is away for as many steps as fill 70% of a
ring. CONTROL=1 makes that first step 4 s long.
"""
from lib.cluster import CONTROL, gap_text, main

RING_ROWS = 1000


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    phases = ("l:4000:1 s:25:40" if CONTROL else "l:5000:1") + " s:25:1400"
    # The usual ring has 917,504 bytes for 4,096 rows of 40 regions.
    lab.launch(
        [("h0", phases), ("h1", phases)] * 2,
        {"LAGGARD_WINDOWS": "steps", "MORE_REGIONS": "37", "LAGGARD_RING_BYTES": str(224 * RING_ROWS)},
    )
    lab.at(15)
    rows = lab.lines("status")[0].get("ring_rows")
    lab.kill("agent-h1")
    lab.at(15 + 0.7 * RING_ROWS * 0.025)
    lab.start("agent-h1")
    lab.books()
    lab.await_end()
    gaps = lab.gaps()
    print(*(gap["explanation"] for gap in gaps))
    return (
        not gaps,
        (
            f"expected no gap from an outage of 700 steps with rings of {RING_ROWS} rows; got {gap_text(gaps)}, and"
            f" status said {rows} rows"
        ),
    )


main(test)
