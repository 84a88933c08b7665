#!/usr/bin/python3
"""`close --rows` ends a run for good without a host's last rows, if its agent was once restarted in an outage.

That agent sealed its running rank into `--rows`. The steps were saved long ago, but the file stays. At the job's end
the aggregator is dead and the host's last rows have not come yet. `close` says that it has the rows of both ranks, and
a second `close` takes no more.

Promise: O3 (`close --rows` is repeatable, and leaves the run open if rows are lacking).
Trigger: an agent is restarted with SIGTERM while its host is cut off. With CONTROL=1 it is restarted with SIGKILL.
Cause: a rank that was sealed while it ran counted as having its last rows there.
"""
from lib.case import require
from lib.cluster import CONTROL, main
from lib.kept import saved_in
from lib.orders import gaps_in, launch, lines

STEPS = 1300


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0", "h1")
    ranks = launch(lab, [(host, "s:20:1000 g:on s:5:300") for host in ("h0", "h1")], {"LAGGARD_WINDOWS": "steps"})
    require(lab.settled, 30, "saved steps")
    lab.cut("h1")
    (lab.kill if CONTROL else lab.stop)("agent-h1")
    lab.heal()
    lab.start("agent-h1")
    require(lambda: lab.settled() >= 896, 60, "saving to go on")
    lab.kill("aggregator0")
    lab.cut("h1")
    (lab.folder / "on").touch()
    for rank in ranks:
        rank.wait()
    lab.cut("h0")
    lab.stop("agent-h0")
    close = "close", "run", "--rows", lab.folder / "run.rows", "--out"
    print(lab.ask(*close, lab.folder / "first.lag"))
    lab.stop("agent-h1")
    print(lab.ask(*close, lab.folder / "second.lag"))
    windows = lines("windows", lab.folder / "second.lag")
    return saved_in(windows) >= STEPS, f"expected {STEPS} steps; came {saved_in(windows)}, with {gaps_in(windows)}"


main(test)
