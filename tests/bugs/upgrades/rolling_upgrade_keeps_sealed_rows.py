#!/usr/bin/python3
"""Stores of the previous release are upgraded one at a time while hosts are given back.

Promise: a rolling upgrade of the stores loses nothing.
Trigger: three hosts finish far ahead of the fourth. One is given back while all stores are old, one while two are, and
    one while one is. Then all aggregators are restarted, so that only the stores have those rows. CONTROL=1 starts
    with new stores.
"""
import os

from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for

STEPS = 1000


def test(lab):
    new = lab.laggard
    lab.cluster(flags=["--block-steps", 8])
    lab.laggard = new if CONTROL else os.environ["LAGGARD_PREVIOUS"]
    lab.stores()
    lab.laggard = new
    for index in range(3):
        lab.aggregator(index)
    early = ["h1", "h2", "h3"]
    for host in ["h0", *early]:
        lab.agent(host)
    lab.launch([("h0", f"s:60:{STEPS}")] + [(host, f"s:2:{STEPS}") for host in early], {"NO_WAIT_REGION": "1"})
    for index, host in enumerate(early):
        lab.ranks[1 + index].wait()
        lab.stop(f"agent-{host}")
        lab.stop(f"store{index}")
        lab.store(index)
        lab.await_stores()
    if not wait_for(lambda: len(list(lab.folder.glob("data?/segments/run@*"))) == 9, 10):
        return False, f"expected three segments on each store; there are {list(lab.folder.glob('data?/segments/*'))}"
    if lab.settled() > STEPS - 200:
        raise SetUp("the leaves had the last rows already")
    for index in range(3):
        lab.kill(f"aggregator{index}")
    for index in range(3):
        lab.start(f"aggregator{index}")
    lab.books()
    lab.await_end()
    saved = [sum(line["of"].get(rank, 0) for line in lab.exact("count")) // 1_000_000 for rank in range(4)]
    on_disk = len(list(lab.folder.glob("run.rows/*")))
    are_gone = wait_for(lambda: not list(lab.folder.glob("data?/segments/*")), 30)
    return saved == [STEPS] * 4 and not lab.gaps() and not on_disk and are_gone, (
        f"expected {STEPS} steps of each rank; got {saved} with {gap_text(lab.gaps())}, {on_disk} segments on disk, "
        f"and {'none' if are_gone else 'some'} left on the stores")


main(test)
