#!/usr/bin/python3
"""With one bad bit in the first record of the only folder, `close --rows` saves none of the sound kept rows.

Promise: N5 (damage in the first record loses nothing).
Trigger: that bit, and then one in the header of the second record too, which costs only that one's steps.
CONTROL=1 flips one in the second record's body, which costs no row.
"""
import json

from lib.stores import CONTROL, main, records_of


def case(laggard):
    rows, _ = laggard.killed_job_with_rows("a", laggard.build_program())
    log = "a/WORK/store0/runs/tide.log"
    offset, manifest, body = records_of(log)[int(CONTROL)]
    data = bytearray(open(log, "rb").read())
    data[offset + 56 + manifest + body - 1] ^= 16
    open(log, "wb").write(data)
    done = laggard("close", "tide", "--data", "a/WORK/store0", "--rows", rows, "--out", "tide.lag")
    steps = laggard("windows", "tide.lag", "--json").stdout.count('"saved"')
    if steps != 100 or CONTROL:
        return steps == 100, f"expected 100 steps; there are {steps}, with {done.stderr[:100]!r}"

    data[offset + 56 + manifest + body + 20] ^= 16
    open(log, "wb").write(data)
    done = laggard("close", "tide", "--data", "a/WORK/store0", "--rows", rows, "--out", "both.lag")
    windows = map(json.loads, laggard("windows", "both.lag", "--json").stdout.splitlines())
    lost = sorted(set(range(100)) - {window["first_step"] for window in windows if window["state"] == "saved"})
    return set(lost) <= set(range(8)), f"expected all but the second record's steps; {lost} are lost: {done.stderr!r}"


main(case)
