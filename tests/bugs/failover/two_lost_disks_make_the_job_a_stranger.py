#!/usr/bin/python3
"""After two lost disks, a job in which ranks have finished never saves again, and never ends.

Promise: docs/stores.md, a second disk is lost: "A job that is still running goes on after an `out_of_reach` gap".
Trigger: a run in ticks. Rank 2 finishes at 1 s. Store 0 is down from 4 s, and rank 3 finishes at 5 s. At 15 s the other
two lose their disks, and all three start again. CONTROL=1 lets rank 3 run to the end.
Cause: TileBuffer::take_departed() gives the first listed rank the digest of all, and the others zero. The leaf has
taken the ledger that lists both, and then the older one that lists only rank 2, so rank 3's part of the digest is gone.
The root takes its own job for "processes of another launch".
"""
import shutil

from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    turns = [1250, 1250, 50, 1250 if CONTROL else 250]
    lab.launch([("h0", f"n:20:{count}") for count in turns], {"LAGGARD_WINDOWS": "clock"})
    if not wait_for(lambda: lab.lines("info", lab.run) and lab.lines("info", lab.run)[0]["departures"], 15):
        raise SetUp("the first finish was not saved")
    lab.at(4)
    lab.kill("store0")
    lab.at(15)
    for index in (1, 2):
        lab.kill(f"store{index}")
        shutil.rmtree(lab.folder / f"data{index}")
    for index in range(3):
        lab.start(f"store{index}")
    lab.books()
    has_ended = wait_for(lab.has_ended, 20, 0.5)
    seconds = lab.saved_until()
    return has_ended and seconds > 24, (
        f"expected a run of 25 s that ends; got {seconds:.1f} s, {gap_text(lab.gaps())}, ended: {has_ended}, "
        f"taken for another launch: {'another launch' in lab.log('aggregator0')}"
    )


main(test)
