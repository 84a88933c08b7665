#!/usr/bin/python3
"""Measures how much tracing disturbs a program that does fixed work, in paired rounds.

It uses every core that it may run on, so `taskset` makes it smaller. Without --spare-cores, the aggregators and
stores share those cores with the application, which is the worst placement.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from paired import (Array, add_round_flags, application_cores, check_traced, interval, on_cores, random_signs,
                    run_rounds, under_tracer)

STEP_MS = 100
# The tracer's processes start beside the application. That is a cost for each run, not for each step.
START_STEPS = 8


class Bench:
    def __init__(self, build: Path, scratch: Path, cores: list[int]) -> None:
        self.on_its_cores = on_cores(cores)
        self.laggard = build / "laggard"
        self.application = str(build / "busy_ranks")
        self.trace = scratch / "run.lag"
        self.arrivals = scratch / "arrivals"

    def arrivals_ms(self, mode: str, steps: int, work: int) -> Array:
        """When each rank reached each step's barrier, and its wait for a core so far, as [step, rank, 2]."""
        pause_ms = 20 if mode == "control" else 0
        command = self.on_its_cores + [self.application, "work", *map(str, (steps, work, pause_ms, self.arrivals))]
        tracer = [] if mode == "plain" else under_tracer(self.laggard, self.trace)
        subprocess.run(tracer + command, check=True, capture_output=True)
        if mode != "plain":
            check_traced(self.laggard, self.trace, steps)
        return np.fromfile(self.arrivals, np.int64).reshape(steps, -1, 2) / 1e6

    def processor_share(self, ranks: int, steps: int) -> tuple[float, float]:
        """The recorders' and the agent's processor time, in cores, at one step a second."""
        command = under_tracer(self.laggard, self.trace) + [self.application, "sleep", str(steps), str(ranks)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as run:
            assert run.stdout is not None
            run.stdout.readline()
            agent = find_agent(run.pid)
            before = processor_seconds(agent)
            time.sleep(steps - 2)
            agent_cores = (processor_seconds(agent) - before) / (steps - 2)
            recorder_cores = int(run.stdout.readline()) / 1e9 / steps
            run.communicate()
        check_traced(self.laggard, self.trace, steps)
        return recorder_cores, agent_cores


def find_agent(launcher: int) -> Path:
    children = psutil.Process(launcher).children(recursive=True)
    return next(Path(f"/proc/{child.pid}") for child in children if child.cmdline()[1:2] == ["agent"])


def processor_seconds(process: Path) -> float:
    return sum(int(thread.read_text().split()[0]) for thread in process.glob("task/*/schedstat")) / 1e9


def step_ms(arrivals: Array) -> float:
    return float(np.diff(arrivals[..., 0].max(axis=1)).mean())


def displaced_percent(arrivals: Array) -> float:
    """Each step's longest wait for a core. Unlike a step's time, it does not vary with the processor's speed."""
    return float(100 * np.diff(arrivals[..., 1], axis=0).max(axis=1).mean() / step_ms(arrivals))


def lateness_ms(arrivals: Array) -> Array:
    """How long after each step's median rank each rank arrived. The first step has no common start."""
    return np.asarray(arrivals[1:, :, 0] - np.median(arrivals[1:, :, 0], axis=1, keepdims=True))


def pattern_p_value(differences: Array) -> float:
    """The chance of so large a shift in any one rank if the labels of each round's runs meant nothing."""
    signs = random_signs(len(differences))
    shifts = np.abs(signs @ differences).max(axis=1)
    return float(np.mean(shifts >= np.abs(differences.sum(axis=0)).max() * (1 - 1e-9)))


def compare(name: str, plain: list[Array], other: list[Array]) -> None:
    start = np.array([START_STEPS * (step_ms(b[:START_STEPS + 1]) - step_ms(a[:START_STEPS + 1]))
                      for a, b in zip(plain, other)])
    pairs = [(a[START_STEPS:], b[START_STEPS:]) for a, b in zip(plain, other)]
    slowdown = np.array([100 * (step_ms(b) / step_ms(a) - 1) for a, b in pairs])
    lateness = np.array([[lateness_ms(a), lateness_ms(b)] for a, b in pairs])  # [round, mode, step, rank]
    last = np.diff(lateness.max(axis=3).mean(axis=2), axis=1)[:, 0]
    by_rank = np.diff(lateness.mean(axis=2), axis=1)[:, 0]
    print(f"{name}\n  the first {START_STEPS} steps in all {interval(start, ' ms')}")
    print(f"  slowdown after them {interval(slowdown, '%')}")
    displaced = np.array([displaced_percent(b) - displaced_percent(a) for a, b in pairs])
    print(f"  longest wait for a core {interval(displaced, '% of a step')}")
    print(f"  lateness of the last arrival {interval(last, ' ms')}")
    print(f"  largest shift of a rank's arrival {np.abs(by_rank.mean(axis=0)).max():.3f} ms,"
          f" p = {pattern_p_value(by_rank):.3f}")


def measure_slowdown(bench: Bench, options: argparse.Namespace) -> None:
    work, steps = 50, options.steps
    for _ in range(2):
        work = max(1, round(work * STEP_MS / step_ms(bench.arrivals_ms("plain", 10, work))))
    modes = ["plain", "traced", "control"] if options.control else ["plain", "traced"]
    runs = run_rounds(options, modes, lambda mode: bench.arrivals_ms(mode, steps, work))

    ranks = runs["plain"][0].shape[1]
    print(f"{ranks} busy ranks, 40 regions, {len(runs['plain'])} rounds of {steps} steps"
          f" of {np.mean([step_ms(run) for run in runs['plain']]):.1f} ms")
    for mode in modes:
        print(f"  {mode:8}", *(f"{step_ms(run):.1f}" for run in runs[mode]))
    compare("Traced, against untraced", runs["plain"], runs["traced"])
    if options.control:
        compare("Control (traced, and rank 0 pauses 20 ms a second)", runs["plain"], runs["control"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_round_flags(parser)
    parser.add_argument("--control", action="store_true", help="also time a known disturbance")
    parser.add_argument("--steps", type=int, default=74, help="steps in each run; over 64 includes saving a block")
    parser.add_argument("--share-seconds", type=int, help="measure the share of the processor instead, for so long")
    options = parser.parse_args()
    os.environ.pop("LAGGARD_RINGS", None)

    with tempfile.TemporaryDirectory() as scratch:
        bench = Bench(options.build.resolve(), Path(scratch), application_cores(options))
        if not options.share_seconds:
            return measure_slowdown(bench, options)
        for ranks in (32, 128):
            recorders, agent = bench.processor_share(ranks, options.share_seconds)
            print(f"{ranks} ranks a host, 1 step/s: recorders {100 * recorders:.3f}% and agent {100 * agent:.3f}%"
                  f" of one core, together {100 * (recorders + agent) / ranks:.4f}% of a host with {ranks} cores")


if __name__ == "__main__":
    main()
