#!/usr/bin/python3
"""After a rank's death, records of gaps spend a small budget, and the rest of the gap then blames the budget.

Trigger: one rank is killed early in a run with short blocks, and the others go on. CONTROL=1 has the usual budget.
"""
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(flags=["--budget", "1GB" if CONTROL else 12000, "--expected-steps", 800, "--block-steps", 4])
    lab.roles_for("h0")
    lab.launch([("h0", "s:25:800")] * 4, {"NO_WAIT_REGION": "1"})
    lab.at(2)
    lab.ranks.pop(3).kill()
    lab.books()
    lab.await_end()
    gaps = lab.gaps()
    return (
        [(gap["reason"], gap["steps"]) for gap in gaps] == [("process_died", 1)],
        f"expected one step of process_died; got {gap_text(gaps)} in {lab.lines('runs')[-1]['records']} records",
    )


main(test)
