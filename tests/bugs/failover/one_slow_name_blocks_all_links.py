#!/usr/bin/python3
"""One store whose name is slow to look up cuts a process off from the two healthy stores as well.

Trigger: the stores are listed by name, as in the manual (io1:7100,io2:7100,io3:7100). One store's host is lost
together with the name server that answers for it, so that its look-up takes glibc's default 10 s to fail. The other
two names are answered at once, and both of those stores serve.
CONTROL=1: the same store is lost, but its name is still answered.
"""
import json
import os
import socket
import struct
import subprocess
import threading
import time

from lib import long_runs

L = long_runs.laggard()
long_runs.enter_private_network()
ADDRESSES = {"io1": "127.0.1.1", "io2": "127.0.1.2", "io3": "127.0.1.3"}
unanswered = set()


def serve_names(server):
    while True:
        query, peer = server.recvfrom(512)
        name, end = query[13:13 + query[12]].decode(), query.index(0, 12) + 5
        if name in unanswered:
            continue
        found = name in ADDRESSES and query[end - 4:end - 2] == b"\0\1"
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(ADDRESSES[name]) if found else b""
        head = query[:2] + struct.pack(">5H", 0x8180 if name in ADDRESSES else 0x8183, 1, found, 0, 0)
        server.sendto(head + query[12:end] + answer, peer)


def attempt(*words, timeout):
    began = time.monotonic()
    try:
        done = long_runs.run(L, *words, timeout=timeout)
        return done.returncode, done.stdout, done.stderr.strip()[-250:], time.monotonic() - began
    except subprocess.TimeoutExpired:
        return None, "", "still running", time.monotonic() - began


with long_runs.folder() as work, long_runs.Children() as children:
    os.chdir(work)
    long_runs.lay_over("/etc/resolv.conf", "nameserver 127.0.0.53\n", work)
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.53", 53))
    threading.Thread(target=serve_names, args=(server,), daemon=True).start()
    long_runs.must(L, "new-cluster", "c.json", "--stores", "io1:7100,io2:7100,io3:7100")
    stores = [children.start(L, "store", "--cluster", "c.json", "--index", i, "--data", f"s{i}") for i in range(3)]
    if not long_runs.until(lambda: long_runs.run(L, "runs", "--cluster", "c.json").stdout.count("serving") == 3, 20):
        long_runs.give_up("the stores did not start")
    long_runs.must(L, "simulate", "--ranks", 8, "--steps", 128, "--cluster", "c.json", "--run", "before")

    lost = int(os.environ.get("LOST", 0))
    stores[lost].kill()
    if not long_runs.CONTROL:
        unanswered.add(f"io{lost + 1}")
    status, out, err, took = attempt("windows", "before", "--cluster", "c.json", "--json", timeout=25)
    read = len(out.splitlines())
    print(f"reading the saved run: status {status}, {read} windows, {took:.1f} s: {err}")

    # Roles by hand, so that all of them are this script's children.
    flags = ["--cluster", "c.json", "--run", "after", "--aggregators", "127.0.0.1:7200"]
    children.start(L, "aggregator", *flags, "--index", 0, "--no-clock", log="aggregator.log")
    children.start(L, "agent", *flags, "--rings", f"{work}/rings", log="agent.log")
    children.start(L, "simulate", "--ranks", 8, "--steps", 128, "--rings", f"{work}/rings", log="ranks.log")
    by_number = ",".join(f"{address}:7100" for address in ADDRESSES.values())
    saved = 0

    def all_saved():
        global saved
        out = long_runs.run(L, "windows", "after", "--cluster", "c.json", "--stores", by_number, "--json").stdout
        saved = sum(w["steps"] for w in map(json.loads, out.splitlines()) if w["state"] == "saved")
        return saved == 128

    long_runs.until(all_saved, int(os.environ.get("PATIENCE", 40)))
    print(open("aggregator.log").read()[-500:])
    long_runs.verdict(
        read != 128 or saved != 128,
        (
            "with one store of three lost, expected 128 windows of an earlier run read and 128 steps of a "
            f"new run saved; got {read} read and {saved} saved"
        ),
    )
