#!/usr/bin/python3
"""A job on one host with stores of its own leaves one copy of its windows, so damage to that file loses some.

This limit is inherent. The script checks that the damage is told, and costs only its own block.
Trigger: after the job, one byte of a block in the trace goes bad. With CONTROL=1 the job uses long-lived stores, from
which the trace is fetched again.
"""
import glob
import json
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
    if CONTROL:
        return bool(intact), f"expected an intact copy among {copies}"
    lines = [json.loads(line) for line in laggard("windows", "a/tide.lag", "--json").stdout.splitlines()]
    read = [step for step in range(64) if laggard("export", "a/tide.lag", "--steps", step).returncode == 0]
    return (not intact and 56 <= len(read) < 64 and sum(line["steps"] for line in lines) == 64,
            f"expected `verify` to fail, and all but one block of 8 steps to be read; came {intact} and {len(read)}")


main(case)
