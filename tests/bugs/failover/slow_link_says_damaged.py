#!/usr/bin/python3
"""Over a healthy link of 100 Mbit/s, `verify --decode` calls an intact run on three sound stores damaged.

Trigger: a run of 27 MB in blocks of 1.7 MB, read with --cluster from a host that receives at 100 Mbit/s (MBIT) and
has several cores.
CONTROL=1 has 1,000 Mbit/s.
"""
import os
import subprocess

from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    mbit = 1000 if CONTROL else int(os.environ.get("MBIT", 100))
    lab.cluster(aggregators=["a0"])
    lab.services()
    if lab.ask("simulate", "--pattern", "incompressible", "--ranks", 1024, "--steps", 1024).returncode or not wait_for(
        lab.has_ended, 20
    ):
        raise SetUp("the run was not saved")
    lab.host("reader")
    lab.throttle("reader", f"{mbit}mbit", "burst 256k latency 50ms", receiving=True)
    done = subprocess.run(
        [
            "nsenter",
            "--net=/run/netns/reader",
            "timeout",
            "60",
            lab.laggard,
            "verify",
            "--decode",
            lab.run,
            "--cluster",
            lab.file,
        ],
        capture_output=True,
        text=True,
    )
    return (
        done.returncode == 0,
        (
            f"expected an intact run over {mbit} Mbit/s; got status {done.returncode}:"
            f" {' '.join((done.stdout + done.stderr).split())[:250]}"
        ),
    )


main(test)
