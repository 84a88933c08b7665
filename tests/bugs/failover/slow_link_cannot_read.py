#!/usr/bin/python3
"""Over a healthy link of 20 Mbit/s a saved run of 7 MB cannot be fetched at all, and an emptied store never
recovers.

Trigger: all three stores are well. The reader's host receives at 20 Mbit/s (MBIT), as over a VPN or a share of a
busy link. The file would take 2.7 s. With STORE=1 it is a store with a new disk that sits behind such a link. With
three runs of 14 MB on the stores (STORE=1 RUNS=3), that store copies nothing at 100 Mbit/s either. CONTROL=1 has
1,000 Mbit/s.
"""
import os
import shutil
import subprocess
import time

from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    runs = int(os.environ.get("RUNS", 1))
    mbit = 1000 if CONTROL else int(os.environ.get("MBIT", 20 if runs == 1 else 100))
    for run in range(runs):
        lab.cluster(aggregators=[f"a{run}"], run=f"run{run}")
        lab.aggregator(0) if run else lab.services()
        played = lab.ask(
            "simulate", "--pattern", "incompressible", "--ranks", 1024, "--steps", 256 if runs == 1 else 512
        )
        if played.returncode or not wait_for(lab.has_ended, 20):
            raise SetUp("the run was not saved")
    size = sum(line["bytes"] for line in lab.lines("runs") if "run" in line)
    host = "s2" if os.environ.get("STORE") == "1" else "reader"
    lab.host(host)
    lab.throttle(host, f"{mbit}mbit", "burst 64k latency 100ms", receiving=True)
    expected = f"{size / 1e6:.1f} MB over {mbit} Mbit/s in some {size * 8 / mbit / 1e6:.1f} s"
    since = time.monotonic()
    if host == "s2":
        lab.kill("store2")
        shutil.rmtree(lab.folder / "data2")
        lab.start("store2")

        def held():
            return sum(log.stat().st_size for log in (lab.folder / "data2/runs").glob("*.log"))

        return (
            wait_for(lambda: held() >= size, 45),
            f"expected the store to copy {expected}; after {time.monotonic() - since:.0f} s it has {held()} bytes",
        )
    done = subprocess.run(
        [
            "nsenter",
            "--net=/run/netns/reader",
            "timeout",
            "70",
            lab.laggard,
            "close",
            lab.run,
            "--cluster",
            lab.file,
            "--out",
            lab.folder / "run.lag",
        ],
        capture_output=True,
        text=True,
    )
    return (
        done.returncode == 0,
        (
            f"expected `close` to fetch {expected}; after {time.monotonic() - since:.1f} s it exited {done.returncode}:"
            f" {done.stderr.strip()}"
        ),
    )


main(test)
