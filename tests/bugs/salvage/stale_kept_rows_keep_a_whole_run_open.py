#!/usr/bin/python3
"""An agent is restarted in an outage of the stores, and leaves its running rank's steps in `--rows`. That rank later
finishes, and all of it is saved. When the run then needs `close --rows`, that leaves it open with a warning, though it
has every step of every rank. If other ranks died, it also says that the trace lacks its last steps.

Promise: `close --rows` leaves a run open if rows are lacking (docs/stores.md#closing-a-run-that-was-killed). "A trace
is whole if every rank has a segment or an end in the log" (docs/spec/segments.md#salvage).

Trigger: the old file is still in the folder. The control removes it.

Cause: may_go_on (src/salvage/salvage.cc) counts a rank that ran when it was sealed, even if the log has its end.
"""
from lib.case import require
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 16])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:50:560"), ("h1", "s:50:280")])
    require(lab.settled, 20, "the first block")
    lab.kill("store0")
    lab.kill("store1")
    lab.at(4)
    lab.stop("agent-h1")
    for name in ("store0", "store1", "agent-h1"):
        lab.start(name)
    require(lambda: lab.settled() >= 320, 30, "rank 1's end to be saved")
    lab.kill("aggregator0")
    lab.books()
    lab.stop("agent-h0")
    old, = (lab.folder / "run.rows").iterdir()
    if CONTROL:
        old.unlink()
    said = lab.ask("close", "run", "--rows", old.parent, "--if-any", "--out", lab.folder / "t.lag").stderr
    return lab.has_ended() and not said, f"expected the run to end, with no warning; came {said!r}"


main(test)
