#!/usr/bin/python3
"""Plants stalls and causes in measured timings, replays them under budgets, and says what the answers lose.

    bench/over_budget.py build/laggard TIMINGS.npy --wait-regions 5,10 --bytes-a-step 23148 6000

The first line is the trace at full detail. The others say how many of the planted stalls and causes that it shows
they show too, and how far a cause's saving moved at most. Large stalls last a fifth of a step, and small ones triple
any region. The noise has stalls of its own, so the thousand longest and all that it lists are counted too.
Errors are those of `export --each-step`, as shares of each step's maximum.
"""

import argparse
import json
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

PLANNED_STEPS = 43_200
AMPLE_BYTES_A_STEP = 10_000_000
STALLS = 150  # Of each size.
LONGEST = 1000  # Episodes.
LEAST_REGION_SHARE = 0.001  # Of the work, for a small stall.

Place = tuple[int, int]  # Step and rank.


@dataclass
class Planted:
    large: list[Place]
    small: list[Place]
    causes: list[set[int]]


@dataclass
class Answers:
    large: set[Place]
    small: set[Place]
    longest: set[Place]
    listed: set[Place]
    savings_ns: dict[int, float]  # By cause.


def plant(values: NDArray[Any], work: list[int], waits: list[int], seed: int) -> Planted:
    """Changes the values in place. What a step's slowest rank gains, all wait for."""
    random = np.random.default_rng(seed)
    steps, ranks, _ = values.shape
    means = values.mean(axis=(0, 1))
    largest = sorted(work, key=lambda region: -float(means[region]))
    before = values[:, :, work].sum(axis=2, dtype=np.int64)
    slowest_ns = np.median(before.max(axis=1))
    chosen = random.permutation(ranks // 64) * 64
    causes = [set(range(chosen[0], chosen[0] + 32)), {int(chosen[1])}, set(chosen[2:10].tolist())]
    spells = [slice(0, steps // 4), slice(steps // 4, 5 * steps // 8), slice(3 * steps // 4, steps)]
    for slow, spell, region in zip(causes, spells, largest):
        values[spell, sorted(slow), region] += int(slowest_ns)
    free = random.permutation(sorted(set(range(ranks)).difference(*causes)))
    places = [(int(random.integers(2, steps - 2)), int(rank)) for rank in free[:2 * STALLS]]
    for step, rank in places[:STALLS]:
        values[step, rank, random.choice(largest[:3])] += int(means.sum() / 5)
    for step, rank in places[STALLS:]:
        values[step, rank, random.choice([r for r in work if means[r] > LEAST_REGION_SHARE * means[work].sum()])] *= 3
    after = values[:, :, work].sum(axis=2, dtype=np.int64)
    wait = max(waits, key=lambda region: float(means[region]))
    later = (after.max(axis=1) - before.max(axis=1))[:, None]
    values[:, :, wait] = (values[:, :, wait] + later - (after - before)).clip(0, np.iinfo(values.dtype).max)
    return Planted(places[:STALLS], places[STALLS:], causes)


def ask(laggard: str, *words: Any) -> list[Any]:
    return [json.loads(line) for line in subprocess.check_output([laggard, *words, "--json"]).splitlines()]


def answers_of(laggard: str, trace: Path, planted: Planted) -> Answers:
    episodes = sorted(ask(laggard, "stragglers", trace), key=lambda episode: -int(episode["excess_ns"]))
    listed = {(step, rank) for episode in episodes for rank in episode["ranks"]
              for step in range(episode["first_step"], episode["first_step"] + episode["steps"])}
    longest = {(episode["first_step"], episode["worst_rank"]) for episode in episodes[:LONGEST]} & listed
    savings_ns: dict[int, float] = {}
    for finding in ask(laggard, "report", trace)[0]["findings"]:
        for index, slow in enumerate(planted.causes):
            if 2 * len(slow & set(finding["ranks"])) > len(slow | set(finding["ranks"])):
                savings_ns[index] = savings_ns.get(index, 0) + finding["lost_ns"]
    return Answers(listed & set(planted.large), listed & set(planted.small), longest, listed, savings_ns)


def errors_text(laggard: str, trace: Path, truth: NDArray[Any], work: list[int], waits: list[int]) -> str:
    export = trace.with_suffix(".npy")
    subprocess.run([laggard, "export", trace, "--out", export, "--each-step"], check=True, stderr=subprocess.DEVNULL)
    figures = []
    for plane, true in zip(np.load(export, mmap_mode="r"), truth):
        error = np.abs(plane - true) / max(true.max(), 1)
        figures.append([error[:, work].max(), np.mean(error[:, work] ** 2), np.mean(error[:, waits] ** 2)])
    export.unlink()
    _, of_work, of_waits = np.sqrt(np.mean(figures, axis=0))
    return f"{np.max(figures, axis=0)[0]:10.2%} {of_work:8.2%} {of_waits:9.2%}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard")
    parser.add_argument("timings")
    parser.add_argument("--wait-regions", required=True, help="columns, with commas between")
    parser.add_argument("--bytes-a-step", type=int, nargs="+", default=[10**9 // PLANNED_STEPS])
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    truth = np.load(args.timings)
    waits = [int(column) for column in args.wait_regions.split(",")]
    work = [column for column in range(truth.shape[2]) if column not in waits]
    planted = plant(truth, work, waits, args.seed)
    print("  Budget    Spent Windows Gaps Worst work RMS work RMS waits   Large   Small Longest  Listed Causes",
          "Saving moved  Savings in s")
    with tempfile.TemporaryDirectory() as folder:
        timings, full = Path(folder) / "planted.npy", None
        np.save(timings, truth)
        for step_bytes in [AMPLE_BYTES_A_STEP, *args.bytes_a_step]:
            trace = Path(folder) / f"{step_bytes}.lag"
            subprocess.run([args.laggard, "replay", timings, "--budget", str(step_bytes * PLANNED_STEPS),
                            "--expected-steps", str(PLANNED_STEPS), "--wait-regions", args.wait_regions,
                            "--out", trace], check=True, capture_output=True)
            own = answers_of(args.laggard, trace, planted)
            full = full or own
            moves = [abs(own.savings_ns[cause] / ns - 1) for cause, ns in full.savings_ns.items()
                     if cause in own.savings_ns]
            windows = ask(args.laggard, "windows", trace)
            gaps = sum(window["state"] != "saved" for window in windows)
            print(f"{step_bytes:8} {trace.stat().st_size / len(truth):8.0f} {len(windows):7} {gaps:4}",
                  errors_text(args.laggard, trace, truth, work, waits),
                  *(f"{len(own.listed & of):7}" for of in (full.large, full.small, full.longest, full.listed)),
                  f"{len(moves):6} {max(moves, default=0):12.1%} ",
                  *(f"{own.savings_ns.get(cause, 0) / 1e9:.3g}" for cause in range(len(planted.causes))), flush=True)


if __name__ == "__main__":
    main()
