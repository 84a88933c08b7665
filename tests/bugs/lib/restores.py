"""Backing up and restoring the three stores of a `lib.cluster` lab, under a job."""
import shutil
import signal

from lib.case import require
from lib.cluster import gap_text, sh

STORES = [f"store{i}" for i in range(3)]


def back_up(lab):
    for i in range(3):
        sh("cp", "-a", lab.folder / f"data{i}", lab.folder / f"backup{i}")


def restore(lab, others):
    """The stores restart for it, and so do those other roles."""
    for name in STORES + others:
        lab.kill(name)
    for i in range(3):
        shutil.rmtree(lab.folder / f"data{i}")
        sh("cp", "-a", lab.folder / f"backup{i}", lab.folder / f"data{i}")
    for name in STORES + others:
        lab.start(name)


def restore_after_a_host_has_left(lab, others):
    """Rank 1 finishes after the backup, and its host is given back. Right if only the lost steps are a gap."""
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 16, "--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:50:700"), ("h1", "s:50:240")], {"LAGGARD_WINDOWS": "steps"})
    require(lambda: lab.settled() >= 32, 20, "the first blocks")
    for name in STORES:
        lab.kill(name)
    back_up(lab)
    for name in STORES:
        lab.start(name)
    require(lambda: lab.settled() >= 300, 40, "steps after rank 1's end")
    lab.signal("agent-h1", signal.SIGTERM)
    lab.roles["agent-h1"].wait(20)
    restore(lab, others)
    lab.ranks[0].wait(60)
    lab.await_end()
    gaps = lab.gaps()
    return all(gap["reason"] == "out_of_reach" for gap in gaps), f"expected one gap; came {gap_text(gaps)}"
