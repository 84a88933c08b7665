#!/usr/bin/python3
"""After one slow step, an agent that gets SIGTERM in an outage exits with 0 and seals nothing of ranks that have gone
on without steps, for up to two minutes. That time is in no window and no gap.

Promise: a stopping agent seals all the time of running ranks that mark no steps, and its host may go after status 0
(docs/cluster.md#giving-a-host-back).

Trigger: two ranks have a step of 4 s, and from 6 s on only make calls. At 22 s the aggregator is killed and the
agents get SIGTERM. The control has no slow step.

Cause: `has_time_without_rows` goes by `is_off_steps`, which takes ten times the longest step. The standby has
`is_overdue` for that.
"""
import shutil

from lib.cluster import CONTROL, SetUp, main

HOSTS = ("h0", "h1")


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for(*HOSTS)
    first = "s:50:120" if CONTROL else "s:50:20 l:4000:1 s:50:20"
    lab.launch([(host, f"{first} n:50:800") for host in HOSTS])
    lab.at(22)
    lab.kill("aggregator0")
    for host in HOSTS:
        lab.roles[f"agent-{host}"].terminate()
    for rank, host in enumerate(HOSTS):
        if lab.roles[f"agent-{host}"].wait():
            raise SetUp("an agent failed")
        lab.ranks[rank].kill()
        shutil.rmtree(lab.rings(host))
    sealed = sum("is on two stores" in lab.log(f"agent-{host}") for host in HOSTS)
    return sealed == 2, f"expected a segment of each host, with 16 s that no step holds; came {sealed}"


main(test)
