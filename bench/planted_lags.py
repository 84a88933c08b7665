#!/usr/bin/python3
"""Plants the lag that must never be erased in measured timings, and counts those that a trace of 1 GB keeps.

    bench/planted_lags.py build/laggard TIMINGS.npy --wait-regions 5,10

In each step one rank runs three times slower for 200 ms, through whichever regions follow each other there. A lag is
kept if `stragglers` lists it, or if the step's values show half of the time that it added.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

PLANNED_STEPS = 43_200
WORK_IN_A_LAG_NS = 200e6 / 3
MARGIN_STEPS = 4

Lag = tuple[int, int, NDArray[Any]]  # Step, rank, and the time added to each region.


def plant(values: NDArray[Any], work: list[int], seed: int) -> list[Lag]:
    random = np.random.default_rng(seed)
    ranks, lags = random.permutation(values.shape[1]), []
    for step in range(MARGIN_STEPS, len(values) - MARGIN_STEPS):
        rank, added = int(ranks[step]), np.zeros(values.shape[2])
        ends = np.cumsum(values[step, rank, work], dtype=np.float64)
        if ends[-1] < WORK_IN_A_LAG_NS:
            continue
        start = random.uniform(0, ends[-1] - WORK_IN_A_LAG_NS)
        added[work] = 2 * np.diff(ends.clip(start, start + WORK_IN_A_LAG_NS), prepend=start)
        values[step, rank] += added.astype(values.dtype)
        lags.append((step, rank, added))
    return lags


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard")
    parser.add_argument("timings")
    parser.add_argument("--wait-regions", required=True, help="columns, with commas between")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    truth = np.load(args.timings)
    waits = [int(column) for column in args.wait_regions.split(",")]
    lags = plant(truth, [column for column in range(truth.shape[2]) if column not in waits], args.seed)

    def laggard(*words: Any) -> bytes:
        return subprocess.run([args.laggard, *map(str, words)], check=True, capture_output=True).stdout

    with tempfile.TemporaryDirectory() as folder:
        timings, trace, export = (Path(folder) / name for name in ("planted.npy", "t.lag", "back.npy"))
        np.save(timings, truth)
        laggard("replay", timings, "--expected-steps", PLANNED_STEPS, "--wait-regions", args.wait_regions,
                "--out", trace)
        listed = {(step, rank) for episode in map(json.loads, laggard("stragglers", trace, "--json").splitlines())
                  for rank in episode["ranks"]
                  for step in range(episode["first_step"], episode["first_step"] + episode["steps"])}
        ranks = sorted(rank for _, rank, _ in lags)
        laggard("export", trace, "--each-step", "--ranks", ",".join(map(str, ranks)), "--out", export)
        back = np.load(export)
    erased = [(step, rank) for step, rank, added in lags if (step, rank) not in listed
              and (back[step, ranks.index(rank)] - truth[step, rank])[added > 0].sum() < -added.sum() / 2]
    print(f"{len(lags)} lags: {sum((step, rank) in listed for step, rank, _ in lags)} listed, {len(erased)} erased",
          *erased)


if __name__ == "__main__":
    main()
