#!/usr/bin/python3
"""One bad byte in an early block makes `report` invent an overload in later steps that are undamaged.

Trigger: two of eight ranks finish after step 99, and one byte flips in the manifest of steps 64-127. With CONTROL=1
it is in that of steps 128-191.
"""
import json
import os

from lib.stores import CONTROL, PROGRAM, SetUpFailed, main, records_of


def findings(laggard, trace):
    report = json.loads(laggard("report", trace, "--steps", "200-", "--json").stdout)
    return [finding["kind"] for finding in report["findings"]]


def case(laggard):
    program = laggard.build_program(source=PROGRAM.replace("step < steps;", "step < (rank < 6 ? steps : 100);"))
    laggard(
        "run",
        "--no-mpi",
        "--out",
        "good.lag",
        "--",
        program,
        8,
        400,
        -1,
        5,
        must=True,
        env={**os.environ, "LAGGARD_WINDOWS": "steps"},
    )
    records = records_of("good.lag")
    if len(records) != 9:
        raise SetUpFailed("the blocks are not of 64 steps")
    offset, manifest, _ = records[3 if CONTROL else 2]
    data = bytearray(open("good.lag", "rb").read())
    data[offset + 56 + manifest // 2] ^= 1
    open("bad.lag", "wb").write(data)
    print(laggard("report", "bad.lag", "--steps", "200-").stdout[:700])
    good, bad = findings(laggard, "good.lag"), findings(laggard, "bad.lag")
    return set(bad) <= set(good), f"expected the findings of steps 200-399 to stay {good}; came {bad}"


main(case)
