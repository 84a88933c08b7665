#!/usr/bin/python3
"""A job on one host with stores of its own leaves one copy of its windows, so damage to that file loses some.

Trigger: after the job, one byte of a block in the trace goes bad. With CONTROL=1 the job uses long-lived stores, from
which the trace is fetched again.
"""
import glob
import os

from lib.stores import CONTROL, Stores, main, records_of


def case(laggard):
    stores = Stores(laggard) if CONTROL else None
    flags = ["--run", "tide", "--out", "tide.lag", *(["--cluster", stores.file] if CONTROL else [])]
    laggard.start_job("a", flags, [laggard.build_program(), 4, 64, -1, 5]).wait(60)
    offset, manifest, body = records_of("a/tide.lag")[2]
    with open("a/tide.lag", "r+b") as trace:
        byte = os.pread(trace.fileno(), 1, offset + 56 + manifest + body // 2)
        os.pwrite(trace.fileno(), bytes([byte[0] ^ 1]), offset + 56 + manifest + body // 2)
    if CONTROL:
        stores("close", "tide", "--out", "a/again.lag", must=True)
    copies = glob.glob("a/*.lag") + glob.glob("a/**/runs/tide.log", recursive=True)
    intact = [copy for copy in copies if laggard("verify", copy).returncode == 0]
    return bool(intact), f"expected an intact copy among {copies}"


main(case)
