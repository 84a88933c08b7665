#!/usr/bin/python3
"""A host is lost for good, and the other rank runs on until its ring has overflowed, and finishes. The roles then get
SIGTERM, as at a job's end, and `close` ends the run. The trace stops at the loss, with no gap and no warning.

Promises: windows are dropped "whole and marked, never partly or silently" (the brief); a step is whole, or a gap with
its cause and ranks (docs/cluster.md#gaps).

Trigger: no deadline is set, and the aggregators stop within 900 s of the others' end. The control sets a deadline.

Cause: Patience::overdue_end (src/tree/root/patience.cc) no longer gives rows up for full rings, and a root that stops
saves no word of the steps that it knows of. Closer::go_on (src/salvage/completion.cc) passes over the other rank's
segment, since it lacks a rank.
"""
import shutil
import signal

from lib.case import require
from lib.cluster import CONTROL, gap_text, main

STEPS = 500


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--deadline-seconds", 10] if CONTROL else [])
    lab.roles_for("h0", "h1")
    small_rings = {"LAGGARD_RING_BYTES": "32768", "MORE_REGIONS": "30", "LAGGARD_WINDOWS": "steps"}
    lab.launch([(host, f"s:50:{STEPS}") for host in ("h0", "h1")], small_rings)
    require(lambda: lab.settled() > 0, 20, "a saved step")
    lab.kill("agent-h1")
    lab.ranks[1].kill()
    shutil.rmtree(lab.rings("h1"))
    lab.ranks[0].wait()
    lab.signal("aggregator0", signal.SIGTERM)
    lab.stop("agent-h0")
    lab.roles["aggregator0"].wait()
    require(lambda: lab.ask("close", lab.run).returncode == 0, 15, "the run's end")
    gaps = lab.gaps()
    is_told = any(gap["reason"] == "missing" and gap["missing_ranks"] == [{"first": 1, "count": 1}] for gap in gaps)
    return is_told, f"expected a gap that names rank 1; came {lab.settled()} of {STEPS} steps, and {gap_text(gaps)}"


main(test)
