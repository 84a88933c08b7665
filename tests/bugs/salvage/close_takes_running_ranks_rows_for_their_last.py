#!/usr/bin/python3
"""After a plain `close`, `close --rows` can no longer add a host's last rows, if its rank was once sealed as it ran.

The aggregator is dead. One agent is restarted, and seals its running rank on the stores. At the job's end its host is
cut off, so the last rows go to `--rows`. The first `close` ends the run as `interrupted` where it used to be `closed`.

Promises: G3, O3 (rows in `--rows` complete the trace, in a file if the run was closed without them).
Trigger: the agent is restarted with SIGTERM. With CONTROL=1 it is restarted with SIGKILL.
Cause: a rank that was sealed while it ran counted as having its last rows there.
"""
from lib.case import require
from lib.cluster import CONTROL, main
from lib.kept import saved_in
from lib.orders import gaps_in, launch, lines

STEPS = 600


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0", "h1")
    ranks = launch(lab, [(host, "s:20:300 g:on s:5:300") for host in ("h0", "h1")], {"LAGGARD_WINDOWS": "steps"})
    require(lab.settled, 30, "saved steps")
    lab.kill("aggregator0")
    (lab.kill if CONTROL else lab.stop)("agent-h1")
    lab.cut("h1")
    lab.start("agent-h1")
    (lab.folder / "on").touch()
    for rank in ranks:
        rank.wait()
    for host in ("h0", "h1"):
        lab.stop(f"agent-{host}")
    print(lab.ask("close", "run"))
    print(lab.ask("close", "run", "--rows", lab.folder / "run.rows", "--out", lab.folder / "t.lag"))
    windows = lines("windows", lab.folder / "t.lag")
    return saved_in(windows) >= STEPS, f"expected {STEPS} steps; came {saved_in(windows)}, with {gaps_in(windows)}"


main(test)
