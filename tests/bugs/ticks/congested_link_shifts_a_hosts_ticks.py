#!/usr/bin/python3
"""A host whose link is congested as the job starts has its ticks saved out of step, by the link's delay, with no mark.
All calendars are right.

Promises: hosts' ticks agree within about 20 ms (docs/windows.md#how-long-a-tick-is), and a saved window's values are
within their bound.

Trigger: other traffic keeps 0.6 s of packets queued on the way to one host for the first 30 s. Three ranks
enter `output` at one moment. The control has no such traffic.

Cause: `FreshClock` doubles the round trip that it accepts until any will do, and never adds any of it to the reading.
`RingClock::suits` doubts that reading for 15 s, and then puts the ring's right calendar back by the whole delay.
"""
# cores: own
import time

from lib.cluster import CONTROL, SetUp, gap_text, main
from lib.orders import launch

HOSTS = ("h0", "h1", "h2")
# A burst fills the queue, and the rest keeps it so.
TRAFFIC = """
import socket, sys, time
out, due = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
for _ in range(320):
    out.sendto(bytes(958), (sys.argv[1], 9))
while True:
    out.sendto(bytes(958), (sys.argv[1], 9))
    due += 1 / 498
    time.sleep(max(0, due - time.monotonic()))
"""


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.services()
    lab.host("h2")
    lab.throttle("h2", "4mbit", "burst 8k latency 2s", receiving=True)
    if not CONTROL:
        lab.start("traffic", "a0", ["/usr/bin/python3", "-c", TRAFFIC, lab.host("h2")])
    for host in HOSTS:
        lab.agent(host)
    launch(lab, [(host, "g:run.go w:output:500 g:run.end") for host in HOSTS], {"LAGGARD_WINDOWS": "clock"})
    time.sleep(3)
    (lab.folder / "run.go").touch()
    time.sleep(27)
    if not CONTROL:
        lab.kill("traffic")
    (lab.folder / "run.end").touch()
    lab.await_end()
    began = {}
    for line in lab.exact("output"):
        began = {rank: round(line["begin_ns"] / 1e9, 2) for rank, ns in line["of"].items() if ns} | began
    if not began:
        raise SetUp(f"no rank has its output: {gap_text(lab.gaps())}")
    marked = lab.gaps() or lab.lines("info", lab.run)[0]["rests_on_calendars"]
    agree = len(began) == 3 and max(began.values()) - min(began.values()) < 0.25
    return bool(agree or marked), f"expected `output` at one moment, or a mark; came {began} (rank: s), mark {marked}"


main(test)
