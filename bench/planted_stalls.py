#!/usr/bin/python3
"""Plants 3x stalls in measured timings, and counts how many `laggard stragglers` lists and how truthful its list is.

    bench/planted_stalls.py build/laggard TIMINGS.npy... [--seed 1] [--stalls 300] [--steps 1] [-- REPLAY FLAGS]

Each array is (steps, ranks, regions), and a .json file beside it may give `wait_regions`. A planted stall stands out
if it is at least 2.5 times the rank's median in that region over the five steps on each side, twice the largest of
those, and 1.5 times its largest in the run, and if its excess is a microsecond and --least-share of a step's work.
Under three quarters of the ranks stall in one step and region, since nearly all together are no stragglers.
It is listed if an episode has its rank, its region and one of its steps.

An episode is unfounded if its worst rank's true time is under 1.1 times both its own median beside the episode and
that scaled by how the median rank changed.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

Values = npt.NDArray[np.int64]
Place = tuple[int, int, int]  # Step, rank and region.

SIDE_STEPS = 5


def beside(series: npt.NDArray[Any], first: int, steps: int) -> npt.NDArray[Any]:
    return np.concatenate([series[max(first - SIDE_STEPS, 0):first], series[first + steps:][:SIDE_STEPS]])


def plant(values: Values, work: list[int], args: argparse.Namespace) -> list[Place]:
    """Triples some values in place, and returns those that stand out."""
    random = np.random.default_rng(args.seed)
    least_ns = max(1000, args.least_share * values[:, :, work].sum(axis=2).mean())
    places: list[Place] = []
    for _ in range(100 * args.stalls):
        step = int(random.integers(1, len(values) - args.steps))
        rank, region = int(random.integers(values.shape[1])), int(random.choice(work))
        series = values[:, rank, region]
        near, lowest = beside(series, step, args.steps), 3 * series[step:step + args.steps].min()
        apart = all(rank != other or abs(step - when) > SIDE_STEPS + args.steps for when, other, _ in places)
        together = 1 + sum((step, region) == (when, where) for when, _, where in places)
        apart &= together == 1 or 4 * together < 3 * values.shape[1]
        highest = 2 * near.max() if args.locally else max(2 * near.max(), 1.5 * series.max())
        if apart and near.min() > 0 and lowest >= max(2.5 * np.median(near), highest, 1.5 * least_ns):
            series[step:step + args.steps] *= 3
            places.append((step, rank, region))
        if len(places) == args.stalls:
            break
    return places


def judge(values: Values, episodes: list[dict[str, Any]]) -> tuple[int, int]:
    """Returns how many episodes are unfounded, and how many are called exact wrongly."""
    medians = np.median(values, axis=1)
    unfounded = inexact = 0
    for episode in episodes:
        first, steps, region = episode["first_step"], episode["steps"], int(episode["region"].split("_")[1])
        series = values[:, episode["worst_rank"], region]
        inexact += episode.get("exact", True) and series[first:first + steps].sum() != episode["ns"]
        usual = max(np.median(beside(medians[:, region], first, steps)), 1)
        common = medians[first:first + steps, region].mean() / usual
        unfounded += series[first:first + steps].mean() < 1.1 * np.median(beside(series, first, steps)) * min(common, 1)
    return unfounded, inexact


def measure(path: Path, args: argparse.Namespace, flags: list[str]) -> None:
    values = np.load(path).astype(np.int64)
    notes = json.loads(path.with_suffix(".json").read_text()) if path.with_suffix(".json").exists() else {}
    waits = [notes["regions"].index(wait) if isinstance(wait, str) else wait for wait in notes.get("wait_regions", [])]
    planted = plant(values, [region for region in range(values.shape[2]) if region not in waits], args)
    with tempfile.TemporaryDirectory() as folder:
        np.save(f"{folder}/t.npy", values)
        flags = flags + (["--wait-regions", ",".join(map(str, waits))] if waits else [])
        subprocess.run([args.writer or args.laggard, "replay", f"{folder}/t.npy", "--out", f"{folder}/t.lag", *flags],
                       check=True, capture_output=True)
        listing = subprocess.run([args.laggard, "stragglers", f"{folder}/t.lag", "--json"],
                                 check=True, capture_output=True)
        size = Path(f"{folder}/t.lag").stat().st_size
    episodes = [json.loads(line) for line in listing.stdout.splitlines()]
    listed = {(step, rank, int(e["region"].split("_")[1])) for e in episodes for rank in e["ranks"]
              for step in range(e["first_step"], e["first_step"] + e["steps"])}
    missed = [(step, rank, region) for step, rank, region in planted
              if not any((step + i, rank, region) in listed for i in range(args.steps))]
    unfounded, inexact = judge(values, episodes)
    print(f"{path.stem}: listed {len(planted) - len(missed)} of {len(planted)}; of {len(episodes)} episodes, "
          f"{unfounded} are unfounded and {inexact} wrongly called exact; "
          f"{size / len(values):.0f} bytes a step", flush=True)
    for step, rank, region in missed[:args.show]:
        print(f"  step {step}, rank {rank}, region {region}:",
              *values[max(step - 4, 0):step + args.steps + 4, rank, region])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard")
    parser.add_argument("timings", type=Path, nargs="+")
    parser.add_argument("--writer", help="another build to record with, such as an older release")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--stalls", type=int, default=300)
    parser.add_argument("--steps", type=int, default=1, help="of each stall")
    parser.add_argument("--least-share", type=float, default=1e-4, help="of a step's work, for a stall's excess")
    parser.add_argument("--locally", action="store_true", help="also plant on ranks that are as slow at other times")
    parser.add_argument("--show", type=int, default=0, help="print the values around this many misses")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args = parser.parse_args(sys.argv[1:split])
    for path in args.timings:
        measure(path, args, sys.argv[split + 1:])


if __name__ == "__main__":
    main()
