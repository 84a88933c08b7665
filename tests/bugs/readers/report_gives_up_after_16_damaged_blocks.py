#!/usr/bin/python3
"""Flaws in 1% of a long trace make `report` answer nothing at all.

Trigger: a trace of 2,000 blocks in which 17 or more have a flaw in their summaries, here one byte in each of 20
blocks (1% of the run).
CONTROL=1: 16 blocks are damaged.
"""
import json
import struct

import numpy as np

from lib import long_runs

L = long_runs.laggard()
WANTED = 16 if long_runs.CONTROL else 20
with long_runs.folder() as work:
    trace = f"{work}/t.lag"
    values = np.random.default_rng(1).integers(9_000_000, 11_000_000, (64 * 2000, 16, 2))
    values[:, 5, 0] *= 2
    np.save(f"{work}/in.npy", values)
    long_runs.must(L, "replay", f"{work}/in.npy", "--out", trace)
    data = bytearray(open(trace, "rb").read())
    place = damaged = 0
    while damaged < WANTED:  # A record is a head of 56 bytes, a manifest and a body, which starts with the summary.
        index, manifest_bytes, body_bytes = struct.unpack_from("<QII", data, place + 8)
        if index % 50 == 49:
            data[place + 56 + manifest_bytes + 3] ^= 0xFF
            damaged += 1
        place += 56 + manifest_bytes + body_bytes
    open(trace, "wb").write(data)
    done = long_runs.run(L, "report", "--json", trace)
print(done.stderr.strip()[-300:])
saved = json.loads(done.stdout)["saved_steps"] if done.stdout.strip() else 0
long_runs.verdict(
    saved < 64 * (2000 - WANTED),
    (
        f"with {WANTED} of 2,000 blocks damaged, expected a report on the other "
        f"{64 * (2000 - WANTED)} steps; got one on {saved}, and status {done.returncode}"
    ),
)
