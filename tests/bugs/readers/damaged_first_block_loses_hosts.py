#!/usr/bin/python3
"""One bad byte in the first block's manifest takes the hosts from every other block, and changes the report's
cause.

Trigger: one flipped byte in record 1's manifest. With CONTROL=1 it is in record 2's.
"""
import json

from lib.stores import CONTROL, SetUpFailed, main, records_of


def answers(laggard, trace):
    report = json.loads(laggard("report", trace, "--steps", "128-", "--json").stdout)
    return json.loads(laggard("info", trace, "--json").stdout).get("hosts"), [f["kind"] for f in report["findings"]]


def case(laggard):
    laggard(
        "simulate",
        "--pattern",
        "slow-host",
        "--ranks",
        256,
        "--hosts",
        8,
        "--steps",
        400,
        "--out",
        "good.lag",
        must=True,
    )
    offset, manifest, _ = records_of("good.lag")[2 if CONTROL else 1]
    data = bytearray(open("good.lag", "rb").read())
    data[offset + 56 + manifest // 2] ^= 1
    open("bad.lag", "wb").write(data)
    if not set(range(128, 400)) <= {
        step
        for line in laggard("windows", "bad.lag", "--json").stdout.splitlines()
        for window in [json.loads(line)]
        if window["state"] == "saved"
        for step in range(window["first_step"], window["first_step"] + window["steps"])
    }:
        raise SetUpFailed("the later steps are not all readable")
    good, bad = answers(laggard, "good.lag"), answers(laggard, "bad.lag")
    for trace in "good.lag", "bad.lag":
        print(laggard("report", trace, "--steps", "128-").stdout[:900])
    return good == bad, f"expected the hosts and findings of the undamaged steps to stay {good}; came {bad}"


main(case)
