#!/usr/bin/python3
"""Runs trials side by side and judges each. A trial whose folder is there already is only judged. See README.md."""

import argparse
import itertools
import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from judge import Record, breaches_of

HERE = Path(__file__).resolve().parent
ROLES = ["hand", "upgrade", "run", "packed", "shared"]
CUTS = ["steps", "ahead", "wide", "ticks", "mixed", "small"]
ENDS = ["finish", "crash", "hung", "back", "lost", "outage", "power", "cancel"]
TRIAL_SECONDS = 400
STARTING = threading.Lock()


def play(options: argparse.Namespace, name: str) -> None:
    folder = options.out / name
    folder.mkdir()
    with STARTING:  # Making hosts takes a core, and would starve the trials that have begun.
        time.sleep(1.5)
    with open(folder / "trial.log", "w") as log:
        subprocess.run(["timeout", "-s", "KILL", str(TRIAL_SECONDS), "unshare", "--net", "--mount", "--pid", "--fork",
                        "--kill-child", "--mount-proc", sys.executable, HERE / "trial.py", options.build, options.old,
                        name], cwd=folder, env=os.environ | {"TMPDIR": str(folder)}, stdout=log, stderr=log)


def check(options: argparse.Namespace, name: str) -> list[int]:
    """Returns the counts of broken trials, faults, live reads and values."""
    if not (options.out / name).exists():
        play(options, name)
    try:
        record = Record(options.build / "laggard", options.out / name)
        breaches = breaches_of(record)
    except (OSError, ValueError, LookupError) as error:
        print(f"{name}: NOT JUDGED: {error!r}", flush=True)
        return [1, 0, 0, 0]
    print("\n".join(f"{name}: {breach}" for breach in breaches or ["held"]), flush=True)
    return [bool(breaches), sum(event["event"] == "fault" for event in record.events),
            sum(read["status"] == 0 for read in record.reads), record.checked_values]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, meaning in [("build", "the folder with laggard and liblaggard.so"), ("old", "laggard of release 1.3"),
                          ("out", "the folder for the trials")]:
        parser.add_argument(f"--{flag}", type=lambda path: Path(path).resolve(), required=True, help=meaning)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1], help="multiples of 4 have no storm")
    parser.add_argument("--jobs", type=int, default=32)
    parser.add_argument("names", nargs="*", help="ROLES-CUT-END-SEED; the default is all")
    options = parser.parse_args()
    options.out.mkdir(exist_ok=True)
    if not (options.out / "client").exists():
        subprocess.run(["c++", "-O1", HERE / "client.cc", f"-I{HERE.parents[1]}/include", f"-L{options.build}",
                        f"-Wl,-rpath,{options.build}", "-llaggard", "-o", options.out / "client"], check=True)
    names = options.names or list(map("-".join, itertools.product(ROLES, CUTS, ENDS, map(str, options.seeds))))
    random.Random(0).shuffle(names)
    with ThreadPoolExecutor(options.jobs) as pool:
        broken, faults, reads, values = map(sum, zip(*pool.map(lambda name: check(options, name), names)))
    print(f"{broken} of {len(names)} trials broke a promise: {faults} faults, {reads} live reads, {values} values")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
