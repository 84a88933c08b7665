#!/usr/bin/python3
"""A host that is cut off as the job starts has its ticks saved seconds out of step, with no mark. All calendars are
right.

Three ranks enter `output` at the same moment. The cut of the third host heals inwards 3 s before it heals outwards. The
trace then has that rank's `output` about 5 s before the others', in saved ticks with no gap, and `rests_on_calendars`
is false. The run's start moves too, so the others' `output` is at 5 s where it was at 2 s, and deaths are dated late. A
cut that heals both ways at once gives 0.1 to 0.8 s, in about one run of five, also under `laggard run`.

Promises: T10 (hosts' ticks agree within about 20 ms), B5 and B7 (those ticks' values are wrong and unmarked), D3.
Trigger: one cut of a host with an agent and an aggregator, across the start of the run. CONTROL=1 cuts nothing.
Cause: the agent timed only the last hop of a reading. Its own aggregator had the clock from a message that TCP had sent
again seconds late.
"""
import shutil
import time

from lib.cluster import CONTROL, SetUp, gap_text, main
from lib.orders import launch

HOSTS = ("h0", "h1", "h2")


def play(lab, run):
    """When each rank's `output` begins in the saved ticks, in seconds."""
    lab.cluster(aggregators=HOSTS, run=run)
    for index, host in enumerate(HOSTS):
        lab.aggregator(index)
        lab.agent(host)
        time.sleep(1)
    cuts = [] if CONTROL else [lab.cut(target="h2"), lab.cut("h2")]
    launch(lab, [(host, f"g:{run}.go w:output:500 g:{run}.end") for host in HOSTS], {"LAGGARD_WINDOWS": "clock"})
    time.sleep(2)
    (lab.folder / f"{run}.go").touch()
    for seconds, cut in zip((0.5, 3), cuts):
        time.sleep(seconds)
        lab.heal(cut)
    time.sleep(8)
    (lab.folder / f"{run}.end").touch()
    lab.await_end()
    for role in [role for role in lab.roles if not role.startswith("store")]:
        lab.kill(role)
    for host in HOSTS:
        shutil.rmtree(lab.rings(host))
    began = {}
    for line in lab.exact("output"):
        began = {rank: round(line["begin_ns"] / 1e9, 2) for rank, ns in line["of"].items() if ns} | began
    if not began:
        raise SetUp(f"no rank has its output: {gap_text(lab.gaps())}")
    return began


def test(lab):
    lab.cluster(aggregators=HOSTS)
    lab.stores()
    for attempt in range(3):  # Whether a message is sent again while the cut is half healed is up to TCP.
        began = play(lab, f"run{attempt}")
        if not (agree := len(began) == 3 and max(began.values()) - min(began.values()) < 1):
            break
    return agree, f"expected `output` at one moment on all ranks; came {began} (rank: s), with {gap_text(lab.gaps())}"


main(test)
