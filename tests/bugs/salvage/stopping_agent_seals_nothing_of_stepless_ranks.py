#!/usr/bin/python3
"""A program marks no steps, and its run has yet to turn to ticks. The aggregator is down when a host is given back
whose rank still runs. Its agent seals nothing, and exits with 0. The whole run is then a `missing` gap.

Promises: "take the host once the agent has exited with status 0. The agent first seals the unsaved rows"; "Status 1
means that neither the stores nor the disk took the rows" (docs/cluster.md#giving-a-host-back).

Trigger: the run still waits for a first step. In the control it has ticks from the start.

Cause: Leaving::flush_all_steps (src/agent/leaving.cc) counts what a running rank owes in the steps of the present
schedule. That is none, so Sealing::tend leaves the rank out.
"""
import shutil

from lib.case import require
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    require(lambda: lab.root() is not None, 20, "a root")
    lab.launch([("h0", "n:100:180"), ("h1", "n:100:3000")], {"LAGGARD_WINDOWS": "clock" if CONTROL else "auto"})
    lab.at(4)
    lab.kill("aggregator0")
    lab.at(8)
    lab.stop("agent-h1")
    status = lab.roles["agent-h1"].returncode
    lab.ranks[1].kill()
    shutil.rmtree(lab.rings("h1"))
    lab.aggregator(0)
    lab.await_end(45)
    turns = sum(line["of"].get(1, 0) for line in lab.exact("count")) // 10**6
    return turns >= 60, (f"expected rank 1's 80 turns before the signal, but for a tick; came {turns}, "
                         f"the agent's status {status}, and {gap_text(lab.gaps())}")


main(test)
