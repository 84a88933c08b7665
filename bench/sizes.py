#!/usr/bin/python3
"""Replays .npy files through the whole cluster, and prints each trace's bytes a step and the time.

    bench/sizes.py --wait-regions 32-36 tidewater.npy quiet.npy

A NAME.json beside NAME.npy with "regions" and "wait_regions" says which columns are waits, by name or number.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np


def waits_of(array: Path, default: str) -> str:
    described = array.with_suffix(".json")
    if not described.exists():
        return default
    columns = json.loads(described.read_text())
    waits = (columns["regions"].index(wait) if isinstance(wait, str) else wait for wait in columns["wait_regions"])
    return ",".join(map(str, waits))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("arrays", type=Path, nargs="+")
    parser.add_argument("--wait-regions", default="")
    parser.add_argument("--laggard", default="build/laggard")
    args = parser.parse_args()
    for array in args.arrays:
        waits = waits_of(array, args.wait_regions)
        with tempfile.TemporaryDirectory() as folder:
            trace = Path(folder) / "trace.lag"
            start = time.monotonic()
            subprocess.run([args.laggard, "replay", array, "--verify", "--out", trace,
                            *(["--wait-regions", waits] if waits else [])], check=True, capture_output=True)
            seconds = time.monotonic() - start
            per_step = trace.stat().st_size / len(np.load(array, mmap_mode="r"))
        print(f"{array.stem:24} {per_step:10.1f} bytes a step {seconds:6.2f} s", flush=True)


if __name__ == "__main__":
    main()
