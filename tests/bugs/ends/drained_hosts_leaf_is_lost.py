#!/usr/bin/python3
"""A finished host is given back with rows unsaved. If their leaf is lost, so are they, and all later steps.

Trigger: two ranks finish their 40 steps at second 4 and their agent gets SIGTERM, while the others are in a long
step 30. The only aggregator is then restarted. Steps 30 to 39 must come from the stores.
CONTROL=1 leaves the aggregator alone.
"""
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--deadline-seconds", 5])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:100:30 l:11000:1 s:100:49")] * 2 + [("h1", "s:100:40")] * 2, {"NO_WAIT_REGION": "1"})
    for rank in (2, 3):
        lab.ranks[rank].wait()
    lab.stop("agent-h1")
    if not CONTROL:
        lab.restart_root()
    lab.books()
    lab.await_end()
    gaps, counts = lab.gaps(), lab.exact("count")
    saved = [sum(line["of"].get(rank, 0) for line in counts) // 1_000_000 for rank in range(4)]
    expected = [80, 80, 40, 40]
    return saved == expected, f"expected {expected} of the ranks' steps; got {saved}, and {gap_text(gaps)}"


main(test)
