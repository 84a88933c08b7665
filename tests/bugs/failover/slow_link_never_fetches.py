#!/usr/bin/python3
"""Over a link of 20 Mbit/s nothing large can be fetched from three healthy stores.

Trigger: a reader, or a store that recovers, behind a link that gives it 20 Mbit/s (a VPN, or its share of a busy
link), and a run of over 2 MB. The link loses nothing but what its queue cannot hold.
CONTROL=1: the link has 1 Gbit/s.
"""
import os
import subprocess
import time

from lib import long_runs
from lib.case import require

L = long_runs.laggard()
long_runs.enter_private_network()
RATE = "1gbit" if long_runs.CONTROL else os.environ.get("RATE", "20mbit")
with long_runs.folder() as work, long_runs.Children() as children:
    os.chdir(work)
    far = children.start("unshare", "-n", "sleep", 600)
    require(lambda: os.readlink(f"/proc/{far.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, "the far host")
    there = ["nsenter", "-t", far.pid, "-n"]
    long_runs.must("ip", "link", "add", "near", "type", "veth", "peer", "name", "far", "netns", far.pid)
    for prefix, name, address in ([], "near", "10.9.0.1/24"), (there, "far", "10.9.0.2/24"):
        long_runs.must(*prefix, "ip", "address", "add", address, "dev", name)
        long_runs.must(*prefix, "ip", "link", "set", name, "up")
        long_runs.must(*prefix, "ip", "link", "set", "lo", "up")
    long_runs.must(L, "new-cluster", "c.json", "--stores", "10.9.0.1:7001,10.9.0.1:7002,10.9.0.2:7003")

    def store(i):
        return [L, "store", "--cluster", "c.json", "--index", i, "--data", f"s{i}"]

    stores = [children.start(*(there if i == 2 else []), *store(i)) for i in range(3)]
    long_runs.must(
        L,
        "simulate",
        "--pattern",
        "incompressible",
        "--ranks",
        1024,
        "--steps",
        384,
        "--cluster",
        "c.json",
        "--run",
        "r",
    )
    megabytes = os.path.getsize("s0/runs/r.log") / 1e6
    stores[2].kill()
    stores[2].wait()
    long_runs.must("tc", "qdisc", "add", "dev", "near", "root", "tbf", "rate", RATE, "burst", "128kb",
                   "latency", "100ms")

    def sent():
        return int(open("/proc/net/dev").read().split("near:")[1].split()[8]) / 1e6

    failed, before = [], sent()
    try:
        done = long_runs.run(*there, L, "close", "r", "--cluster", "c.json", "--out", "r.lag", timeout=40)
        print(f"close: status {done.returncode}, {sent() - before:.0f} MB moved {done.stderr.strip()}")
        failed += ["close"] * (done.returncode != 0)
    except subprocess.TimeoutExpired:
        print("close is slow, but has not failed")
    long_runs.must("rm", "-r", "s2")
    before, began = sent(), time.monotonic()
    children.start(*there, *store(2))
    log = "s2/runs/r.log"

    def copied():
        return os.path.getsize(log) / 1e6 if os.path.exists(log) else 0

    long_runs.until(lambda: copied() == megabytes, int(os.environ.get("PATIENCE", 45)))
    print(
        f"the empty store copied {copied():.1f} MB in {time.monotonic() - began:.0f} s, and {sent() - before:.0f} MB"
        " moved"
    )
    failed += ["the recovery of an empty store"] * (copied() == 0)
    long_runs.verdict(
        bool(failed),
        (
            f"expected a run of {megabytes:.0f} MB to cross a link of {RATE}/s; what failed: "
            f"{', '.join(failed) or 'nothing'}"
        ),
    )
