"""Paired rounds of untraced and traced runs, and what can be said of their differences."""

import argparse
import itertools
import json
import os
import subprocess
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

DRAWS = 100_000  # Enough to fix an interval's ends to about a hundredth of its width.


def add_round_flags(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--rounds", type=int, default=12, help="a 95%% interval needs at least 6")
    parser.add_argument("--spare-cores", type=int, default=0, help="cores that get no rank")
    parser.add_argument("--pool", type=Path, help="an .npz file of earlier rounds, to which these are added")


def application_cores(options: argparse.Namespace) -> list[int]:
    return sorted(os.sched_getaffinity(0))[options.spare_cores:]


def on_cores(cores: list[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def under_tracer(laggard: Path, trace: Path) -> list[str]:
    trace.unlink(missing_ok=True)
    return [str(laggard), "run", "--out", str(trace), "--"]


def check_traced(laggard: Path, trace: Path, least_steps: int = 1) -> None:
    """A tracer that saved nothing would disturb nothing."""
    info = json.loads(subprocess.check_output([laggard, "info", trace, "--json"]))
    if info["steps"] < least_steps or info["gap_steps"]:
        raise SystemExit("the run was not traced in full")


def run_rounds(options: argparse.Namespace, modes: list[str], run: Callable[[str], Array]) -> dict[str, list[Array]]:
    """Each round runs every mode, in another order than the round before."""
    earlier = np.load(options.pool) if options.pool and options.pool.exists() else {}
    runs = {mode: list(earlier.get(mode, [])) for mode in modes}
    done = len(runs[modes[0]])
    for order in itertools.islice(itertools.cycle(itertools.permutations(modes)), done, done + options.rounds):
        for mode in order:
            runs[mode].append(run(mode))
    if options.pool:
        np.savez(options.pool, **runs)
    return runs


def random_signs(rounds: int) -> Array:
    return np.random.default_rng(1).choice([-1.0, 1.0], (DRAWS, rounds))


def interval(differences: Array, unit: str) -> str:
    """The mean with Hartigan's 95% interval, which assumes only that the noise is symmetric."""
    subsets = random_signs(len(differences)) > 0
    subsets = subsets[subsets.any(axis=1)]
    low, high = np.quantile(subsets @ differences / subsets.sum(axis=1), [0.025, 0.975])
    return f"{differences.mean():+.2f}{unit} ({low:+.2f} to {high:+.2f})"
