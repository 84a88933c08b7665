#!/usr/bin/python3
"""A root that hears strangers in place of the run's processes marks no gap at the deadline, and the run never ends.

Trigger: a run in ticks loses one host for good, and its other ranks finish. The job is started again under the same
name, on other hosts, and the root is restarted. CONTROL=1 starts no second job: the lost host's ticks are a gap
after the deadline, and the run ends.
"""
import time

from lib.cluster import CONTROL, gap_text, main, wait_for


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 8, "--block-steps", 16])
    lab.roles_for("h0", "h1")
    env = {"LAGGARD_WINDOWS": "clock"}
    lab.launch([("h0", "s:100:80"), ("h1", "s:100:80")], env)
    lab.at(4)
    lab.kill("agent-h1")
    lab.books()
    if not CONTROL:
        for host in ("h2", "h3"):
            lab.agent(host)
        lab.launch([("h2", "s:100:900"), ("h3", "s:100:900")], env)
    name = f"aggregator{lab.root()}"
    lab.kill(name)
    time.sleep(1)
    lab.start(name)
    has_ended = wait_for(lab.has_ended, 50, 0.5)
    return (
        has_ended,
        (
            f"expected a gap and the run's end soon after the deadline of 8 s; got {gap_text(lab.gaps())}, and"
            f" {'its' if has_ended else 'after 50 s no'} end"
        ),
    )


main(test)
