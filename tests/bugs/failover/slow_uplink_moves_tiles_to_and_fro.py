#!/usr/bin/python3
"""After a pause, an agent on a slow link accuses one healthy leaf after another, and sends its rows again and
again.

Trigger: a host's uplink carries 700 kbit/s, twice what its 128 ranks need. Its agent is paused for 30 s.
CONTROL=1 has one aggregator, so that nothing can move, on the same link and with the same pause.
"""
import signal
import subprocess
import time

from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    lab.cluster(aggregators=["a0"] if CONTROL else ["a0", "a1", "a2"], flags=["--tile-ranks", 64])
    lab.roles_for("h0")
    lab.throttle("h0", "700kbit", "burst 16k latency 50ms")
    job = subprocess.Popen(
        [
            lab.laggard,
            "simulate",
            "--ranks",
            "128",
            "--steps",
            "64",
            "--steps-per-second",
            "2",
            "--rank-range",
            "0-127",
            "--rings",
            lab.rings("h0"),
            "--cluster",
            lab.file,
        ],
        cwd=lab.folder,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(4)
    if job.poll():
        raise SetUp("the job failed")
    lab.signal("agent-h0", signal.SIGSTOP)
    time.sleep(30)
    lab.signal("agent-h0", signal.SIGCONT)
    since = time.monotonic()
    is_saved = wait_for(lambda: lab.settled() >= 64, 35, 1)
    took = time.monotonic() - since
    blamed = sum(lab.log(name).count("broken link") for name in lab.roles if name.startswith("aggregator"))
    return (
        is_saved and blamed < 3,
        (
            "expected the block after one passage of its rows, about 15 s; it was "
            f"{'' if is_saved else 'not '}saved after {took:.0f} s, and {blamed} times "
            "a healthy aggregator was benched"
        ),
    )


main(test)
