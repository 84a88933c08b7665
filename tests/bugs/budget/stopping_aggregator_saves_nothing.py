#!/usr/bin/python3
"""In a tight budget, an aggregator that gets SIGTERM saves none of the whole steps, although the budget has room for
them. It had the only copy of a lost host's rows.

Promises: on SIGTERM the whole steps are saved (docs/cluster.md#failures), and a lost host takes 1.3 s of steps.

Trigger: the block takes more than 45% of what is left of the budget. The control's budget is twice as large.

Cause: `BlockJob::allowed_bytes` and `give_up` put off any block that `is_for_a_stop`, as if an agent would seal its
rows. Nobody does for a stopping aggregator, or for a lost host.
"""
import shutil

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--budget", 10000 if CONTROL else 5000])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:50:2000") for host in ("h0", "h1") * 3], {"MORE_REGIONS": "250"})
    lab.at(15)
    lab.kill("agent-h1")
    for rank in (1, 3, 5):
        lab.ranks[rank].kill()
    shutil.rmtree(lab.rings("h1"))
    lab.at(18)
    lab.stop("aggregator0")
    saved = sum(window["steps"] for window in lab.windows() if window["state"] == "saved")
    used = lab.lines("info", lab.run)[0]["bytes"]
    return saved >= 240, f"expected 240 or more of the 300 steps before the loss; came {saved}, in {used} bytes"


main(test)
