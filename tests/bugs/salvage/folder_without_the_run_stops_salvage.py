#!/usr/bin/python3
"""`close --data` writes no trace at all if a record is damaged and one of the folders never had the run.

Promises: "A record that is damaged in every folder goes into the trace as it is ... `close` then warns and exits with
    1" (docs/stores.md); N5, damage loses only its tile or block.
Trigger: store 2 is down throughout a run, and store 1's disk is lost. Store 0's log has one flipped bit. `close` gets
    both folders that are left, as the manual asks. With CONTROL=1 it gets store 0's alone, and writes the trace.
Cause: Remains::shortest_damage_after (src/store/remains.cc) calls ends_at on every copy, also one without a log, and
    RunFiles::ends_at catches only DiskFault, not the Error of a file that does not exist.
"""

import os

from lib.stores import CONTROL, Stores, main, records_of


def case(laggard):
    stores = Stores(laggard)
    stores.stop(2)
    stores.record("tide", 80, "whole.lag")
    stores.stop(0, 1)
    log = f"{stores.folder(0)}/runs/tide.log"
    offset, manifest, body = records_of(log)[5]
    data = bytearray(open(log, "rb").read())
    data[offset + 56 + manifest + body - 1] ^= 1
    open(log, "wb").write(data)
    folders = [word for index in ([0] if CONTROL else [0, 2]) for word in ("--data", stores.folder(index))]
    done = laggard("close", "tide", *folders, "--out", "tide.lag")
    return os.path.exists("tide.lag"), f"expected a trace and a warning; came {done.stdout + done.stderr!r}"


main(case)
