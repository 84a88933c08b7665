#!/usr/bin/python3
"""All stores are restored from backups under a running job, whose agents and aggregator restart too. The windows that
the backups lack become a `ring_full` gap that names all ranks, though the rings were nearly empty.

Promises: such a job "goes on after an `out_of_reach` gap" (docs/stores.md#when-something-fails); `ring_full` means that
"a recorder dropped the row" (docs/cluster.md#gaps).

Trigger: the agents restart. In the control they stay.

Cause: Root::log_has_lost_steps (src/tree/root/root.cc) goes by the plan that roles remember. Only salvage asks the
rings what they have freed, and to the tree a freed row looks like a dropped one.
"""
from lib.case import require
from lib.cluster import CONTROL, gap_text, main
from lib.restores import STORES, back_up, restore


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 16])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:50:400") for host in ("h0", "h1")])
    require(lambda: lab.settled() >= 32, 20, "the first blocks")
    back_up(lab)
    backed_up = lab.settled()
    require(lambda: lab.settled() >= backed_up + 64, 20, "further blocks")
    restore(lab, [name for name in lab.roles if name not in STORES and not (CONTROL and name.startswith("agent"))])
    lab.await_end()
    gaps = lab.gaps()
    return {gap["reason"] for gap in gaps} == {"out_of_reach"}, f"expected an out_of_reach gap; came {gap_text(gaps)}"


main(test)
