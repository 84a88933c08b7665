#!/usr/bin/python3
"""With small rings, an outage of 25 s brings a tick of 40 s to 5 minutes. It outlasts the outage, so a sound cluster
saves nothing, and a host that is lost or given back then takes all of it with it.

Promises: ticks "double as its ring fills" and "shorten again afterwards" (docs/windows.md#how-long-a-tick-is); "A lost
host takes the steps since the last look with it" (docs/cluster.md#the-beat).

Trigger: one host has rings of 32 KB for 200 regions, and the other 100 KB of shared memory. The control has rings of
the usual size.

Cause: RingWriter::tick_doublings (src/recorder/library/ring_writer.cc) doubles for each 32nd of the room, so a piece
that takes several of those multiplies the tick by 8 or more. A tick's end is chosen when it begins, and stays when the
ring is freed.
"""
import re

from lib.case import require
from lib.cluster import CONTROL, main, sh, wait_for


def test(lab):
    if not CONTROL:
        sh("mount", "-t", "tmpfs", "-o", "mode=0700,size=100k", "tmpfs", lab.rings("h1"))
    lab.cluster(aggregators=["a0"], flags=["--block-seconds", 3])
    lab.roles_for("h0", "h1")
    env = {"LAGGARD_WINDOWS": "clock", "MORE_REGIONS": "200", **({} if CONTROL else {"LAGGARD_RING_BYTES": "32768"})}
    lab.launch([(host, "n:20:4000") for host in ("h0", "h1")], env)
    require(lab.settled, 20, "the first block")
    lab.kill("aggregator0")
    lab.at(28)
    lab.aggregator(0)

    def saved_seconds():
        return sum(line["of"].get(0, 0) for line in lab.exact("work")) / 1e9

    goes_on = wait_for(lambda: saved_seconds() >= 28, 15, 1)
    ticks = re.findall(r"ticks of (\d+) ms", lab.log("aggregator0"))
    return goes_on, (f"expected the outage's time to be saved within 15 s of its end; came {saved_seconds():.0f} s of "
                     f"the run, and ticks of {ticks[-1]} ms")


main(test)
