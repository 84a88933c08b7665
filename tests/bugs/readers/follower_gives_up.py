#!/usr/bin/python3
"""`--follow` exits with an error if it is started during a short outage of the stores, or with --steps as a time
still to come.

Trigger: one follower starts while two stores are paused for 7 s. Another asks for `--steps 12s-15s` at second 3;
the same range in step numbers is waited for. CONTROL=1 starts the first before the outage, and gives the second
numbers.
"""
import signal
import subprocess

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--block-steps", 8])
    lab.roles_for("h0")
    lab.launch([("h0", "s:200:90")] * 2)

    def follow(*words):
        return subprocess.Popen(
            [lab.laggard, "windows", lab.run, "--follow", "--json", "--cluster", lab.file, *words],
            stdout=subprocess.PIPE,
            text=True,
        )

    lab.at(3)
    steps = ["--steps", "60-74" if CONTROL else "12s-15s"]
    later = follow(*steps)
    whole = follow() if CONTROL else None
    lab.at(4)
    for name in ("store0", "store1"):
        lab.signal(name, signal.SIGSTOP)
    whole = whole or follow()
    lab.at(11)
    for name in ("store0", "store1"):
        lab.signal(name, signal.SIGCONT)
    counts = [len(process.communicate(timeout=40)[0].splitlines()) for process in (whole, later)]
    within = len(lab.lines("windows", lab.run, *steps))
    overlapping = sum(w["begin_ns"] < 15e9 and w["begin_ns"] + w["wall_ns"] > 12e9 for w in lab.windows())
    return (
        counts == [90, within] and within >= (15 if CONTROL else max(overlapping - 1, 1)),
        f"expected 90 steps from the one and {within} from the other; got {counts[0]} and {counts[1]}",
    )


main(test)
