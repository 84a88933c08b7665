#!/usr/bin/python3
"""If a drained host's leaf dies while a block is being saved, the job never saves again, and never ends.

Promises: T4, T6, and docs/cluster.md: only the steps that the drained host's ranks were ahead by become a gap.
Trigger: host h1's two ranks finish early, after 60 and 100 steps, and its agent gets SIGTERM. The stores take 0.7 s for
the block with the first one's end, and their leaf's aggregator is killed meanwhile. CONTROL=1 kills it after that save.
Cause, by reading: the new leaf takes the old ledger, where both are *leaving*, and take_leaving() gives the first the
digest of both and the second zero. The next ledger lists the first as departed, with only its own digest. The second
keeps its zero, so BlockJob::take_census() refuses every later block as another launch's, without a word.
"""
import signal

from lib.cluster import CONTROL, gap_text, main, wait_for


def test(lab):
    lab.cluster(flags=["--tile-ranks", 2, "--deadline-seconds", 3])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:200:200")] * 2 + [("h1", "s:10:60"), ("h1", "s:10:100")], {"NO_WAIT_REGION": "1"})
    lab.at(2)
    lab.stop("agent-h1")
    settled = lab.settled()
    due = (settled + 64) * 0.2
    lab.at(due - 0.1)
    for index in range(3):
        lab.signal(f"store{index}", signal.SIGSTOP)
    lab.at(due + 0.4)
    if not CONTROL:
        lab.kill("aggregator2")
    lab.at(due + 0.7)
    for index in range(3):
        lab.signal(f"store{index}", signal.SIGCONT)
    lab.at(due + 2)
    if CONTROL:
        lab.kill("aggregator2")
    lab.books()
    has_ended, steps = wait_for(lab.has_ended, 20, 0.5), lab.settled()
    return has_ended, f"expected 200 steps and an end; got {steps}, {gap_text(lab.gaps())}, ended: {has_ended}"


main(test)
