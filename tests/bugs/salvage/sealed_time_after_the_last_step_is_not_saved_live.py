#!/usr/bin/python3
"""As in sealed_time_after_the_last_step_is_never_read, but the other host's ranks finish, and the run ends by itself.

Promise: no later failure of an aggregator loses a given-back host's rows (docs/cluster.md#giving-a-host-back).
Trigger: the only aggregator restarts, which CONTROL=1 leaves out.
Cause: the new root knew of no standby, and began none while a rank was silent.
"""
import shutil

from lib.cluster import CONTROL, SetUp, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 8, "--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:100:16 n:100:260") for host in ("h0", "h1")])
    lab.at(11)
    lab.stop("agent-h0")
    if lab.roles["agent-h0"].returncode:
        raise SetUp("the agent left rows at risk")
    lab.ranks[0].kill()
    shutil.rmtree(lab.rings("h0"))
    if not CONTROL:
        lab.kill("agent-h1")  # It remembers the plan.
        lab.restart_root()
        lab.start("agent-h1")
    lab.ranks[1].wait()
    lab.await_end()
    turns = sum(line["of"].get(0, 0) for line in lab.exact("count")) / 1e6
    return turns >= 90, f"expected the 110 turns before the host's signal, but for the last tick; got {turns:.0f}"


main(test)
