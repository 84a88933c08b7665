#!/usr/bin/python3
"""In a tight budget, the third orderly restart of an agent turns the steps before it into a `budget` gap. The rings
still held them, and with SIGKILL in place of SIGTERM the whole run is saved in under half of the budget.

Promises: a failure shorter than the rings costs no data, and on SIGTERM the whole steps are saved
(docs/cluster.md#failures).

Trigger: an agent gets SIGTERM three times, 7 s apart, and is started again. The control sends SIGKILL.

Cause: a flush cannot wait, so `BlockJob::give_up` makes a gap of a block that does not fit `last_resort_bytes`, half
of what the pace has not reached. The stopping agent could seal those steps, to be saved later in a wider window.
"""
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--budget", 7000])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:50:700") for host in ("h0", "h1") * 3], {"MORE_REGIONS": "30"})
    for seconds in (8, 15, 22):
        lab.at(seconds)
        (lab.kill if CONTROL else lab.stop)("agent-h1")
        lab.start("agent-h1")
    lab.books()
    lab.await_end()
    used = lab.lines("info", lab.run)[0]["bytes"]
    return not lab.gaps(), f"expected no gap; came {gap_text(lab.gaps())}, in {used} of 7000 bytes"


main(test)
