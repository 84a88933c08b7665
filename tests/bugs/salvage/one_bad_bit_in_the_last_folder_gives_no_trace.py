#!/usr/bin/python3
"""`close --data` writes nothing at all if one record is damaged in the only folder that is left.

Promises: with one folder `close` writes the trace and warns, and damage loses only its tile or block.
Trigger: a bit flips in a record's header, manifest or body, or the disk cannot read its sector. Each is closed without
    and with kept rows. With CONTROL=1 nothing is damaged.
"""
import json
import os
import shutil
import subprocess

from lib.case import SOURCE
from lib.faults import BAD_SECTORS, preloading, spoil_sector
from lib.stores import CONTROL, main, records_of

SAVED, STEPS, BLOCK = 64, 100, 8


def case(laggard):
    subprocess.run(["tar", "-xzf", f"{SOURCE}/tests/golden/kept-rows-v3.tar.gz", "--no-same-owner"], check=True)
    disk, wrong = preloading(BAD_SECTORS, BAD_FILE="one/runs/tide.log"), []
    records = records_of("store0/runs/tide.log")
    offset, manifest, body = records[4]
    places = {"header": offset + 9, "manifest": offset + 60, "body": offset + 55 + manifest + body,
              "last": records[SAVED // BLOCK][0] + 60, "sector": offset // 512 * 512}
    for name, place in places.items():
        shutil.rmtree("one", ignore_errors=True)
        shutil.copytree("store0", "one")
        log = bytearray(open("one/runs/tide.log", "rb").read())
        log[place] ^= name != "sector" and not CONTROL
        open("one/runs/tide.log", "wb").write(log)
        if name == "sector" and not CONTROL:
            spoil_sector("one/runs/tide.log", place, reads_as_zeros=False)
        ends = [start for start, _, _ in records[1:]] + [len(log)]
        hit = sum(start < place + (512 if name == "sector" else 1) and end > place
                  for (start, _, _), end in zip(records, ends))
        for rows, steps in (((), SAVED), (("--rows", "rows"), STEPS)):
            out = f"{name}{steps}.lag"
            done = laggard("close", "tide", "--data", "one", *rows, "--out", out, env=disk)
            windows = map(json.loads, laggard("windows", out, "--json").stdout.splitlines())
            saved = [window["first_step"] for window in windows if window["state"] == "saved"]
            is_told = CONTROL or (done.returncode == 1 and "is damaged in every folder" in done.stderr)
            # The checksums must still show it.
            is_shown = os.path.exists(out) and (laggard("verify", out).returncode == 0) == (CONTROL or name == "last")
            if len(saved) < steps - hit * BLOCK or not is_told or not is_shown:
                wrong.append((name, steps, len(saved), done.stderr))
    return not wrong, f"expected a warning, and all but the damaged blocks; wrong: {wrong or 'none'}"


main(case)
