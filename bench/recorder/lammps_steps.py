#!/usr/bin/python3
"""Measures what `laggard run` costs an unmodified LAMMPS with no spare core, from the steps of traced runs alone.

Whole runs differ by some percent, which hides a cost of under one. But a run's pace hardly changes within a second,
and the tracer's processes run in few moments of it. So the cost is the sum of three parts:

  beside    The progress that is missing around the moments at which any thread of the tracer ran, against the pace
            of the times nearby. That has all they cause, in the kernel and the caches too.
  samples   The timer interrupts beyond those of an untraced run, as if every rank waited for each.
  wrappers  The ranks' share of time in Laggard's libraries during the steps of a shorter run under `perf record`.
            Their time there before and after the steps comes once in a run, and is given apart.

`control` is the first part for an untraced run, at a traced one's moments. It should be near zero. `processor` is the
time of all the tracer's threads, which the first part would be if every rank waited for all of it.
It is also given by role, with the wake-ups in a second. The benchmark fails if any round's slowdown passes 1%.
"""

import argparse
import collections
import contextlib
import os
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from paired import Array, check_traced, interval, under_tracer

INPUT = Path(__file__).with_name("liquid.lammps")
PERF_RECORD = ["perf", "record", "-qNB", "-o", "perf.data", "-e"]
SAMPLES_A_SECOND = 499
RANKS = len(os.sched_getaffinity(0))
REBUILD_STEPS = 20
MARGINS_MS = (12, 36)  # A delay shows in the step under way, and takes eight steps to reach rank 0 from the furthest.
NEARBY_MS = 300
LIMIT_PERCENT = 1
SAMPLE_SECONDS = 21e-6  # The most that one with its stack was seen to take.


@dataclass
class Run:
    ends: Array  # Of rank 0's steps, in Unix time.
    interrupts_a_second: float
    roles: dict[int, str]  # By thread.

    @property
    def seconds(self) -> float:
        return float(self.ends[-1] - self.ends[0])

    def pace(self) -> Array:
        """The work done in each millisecond."""
        steps = np.diff(self.ends)
        usual = [np.median(steps[phase::REBUILD_STEPS]) for phase in range(REBUILD_STEPS)]
        done = np.cumsum([0, *np.resize(usual, len(steps))])
        return np.diff(np.interp(np.arange(0, self.seconds, 1e-3), self.ends - self.ends[0], done))


def timer_interrupts() -> int:
    counts = Path("/proc/interrupts").read_text().split("LOC:")[1].split()
    return sum(int(counts[core]) for core in os.sched_getaffinity(0))


def roles_of_threads() -> dict[int, str]:
    roles = {}
    for task in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(OSError, IndexError):
            if (task / "comm").read_text() == "laggard\n":
                is_main = task.name == task.parts[2]
                roles[int(task.name)] = (task / "cmdline").read_text().split("\0")[1] + ("" if is_main else "'s others")
    return roles


def run_lammps(before: list[Any], steps: int) -> Run:
    Path("in.liquid").write_text(INPUT.read_text().split("\nrun")[0] + f"""
fix ends all print 1 "$(cpu:%.6f)" file ends screen no
run {steps}
""")
    command = [*before, "mpirun.openmpi", "--allow-run-as-root", "--use-hwthread-cpus", "--bind-to", "hwthread", "-n",
               RANKS, "lmp", "-in", "in.liquid", "-log", "none", "-var", "ranks", RANKS]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        (start, first, early), (end, last, late) = [
            (time.monotonic(), timer_interrupts(), roles_of_threads())
            for line in process.stdout or [] if re.match(rb"\s*Step|Loop time", line)]
    ends = np.loadtxt("ends")
    return Run(ends - ends[-1] + Path("ends").stat().st_mtime, (last - first) / (end - start), early | late)


def perf_script(*flags: str) -> list[str]:
    return subprocess.check_output(["perf", "script", "-i", "perf.data", *flags], text=True).splitlines()


def tracer_slices(run: Run) -> dict[str, Array]:
    """Their beginnings and ends, in milliseconds of the run, by role."""
    slices, since = collections.defaultdict(list), {}
    for line in perf_script("--show-switch-events", "-F", "comm,tid,time"):
        if found := re.match(r"\s*laggard\s+(\d+)\s+([\d.]+): PERF_RECORD_SWITCH (IN|OUT)", line):
            thread, now = found[1], float(found[2]) - run.ends[0]
            if found[3] == "IN":
                since[thread] = now
            elif thread in since and now > 0 and since[thread] < run.seconds:
                slices[run.roles.get(int(thread), "passing")].append((max(since.pop(thread), 0), now))
    return {role: 1e3 * np.array(own) for role, own in sorted(slices.items())}


def missing_percent(run: Run, slices: Array) -> float:
    """Times are compared and not steps, since a step that is slow by chance is also more likely to meet the tracer."""
    pace = run.pace()
    is_quiet = np.ones(len(pace))
    for begin, end in slices.astype(int):
        is_quiet[max(begin - MARGINS_MS[0], 0):end + MARGINS_MS[1]] = 0
    weights = np.exp(-abs(np.arange(-10, 10, 1 / NEARBY_MS)))
    # Where no moment nearby is quiet, all the quiet ones give the pace.
    usual = np.average(pace, weights=is_quiet)
    nearby = (np.convolve(pace * is_quiet, weights, "same") + usual) / (np.convolve(is_quiet, weights, "same") + 1)
    return float(100 * ((nearby - pace) * (1 - is_quiet)).sum() / pace.sum())


def time_in_libraries(tracer: list[str]) -> tuple[float, float]:
    """The percentage during the steps, and a rank's milliseconds outside them."""
    run = run_lammps([*PERF_RECORD, "cpu-clock", "-F", SAMPLES_A_SECOND, "-k", "realtime", "--", *tracer], 3000)
    samples = [line for line in perf_script("-F", "comm,time,ip,dso") if line.split()[0] == "lmp"]
    in_steps = np.array([run.ends[0] <= float(line.split()[1].rstrip(":")) <= run.ends[-1] for line in samples])
    is_ours = np.array(["liblaggard" in line for line in samples])
    return 100 * is_ours[in_steps].mean(), 1e3 * is_ours[~in_steps].sum() / SAMPLES_A_SECOND / RANKS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--steps", type=int, default=21000)
    options = parser.parse_args()
    laggard, trace = options.build.resolve() / "laggard", Path("run.lag")
    watch = [*PERF_RECORD, "dummy", "--switch-events", "-k", "realtime", "--"]
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        wrappers, once_ms = time_in_libraries(under_tracer(laggard, trace))
        plain = run_lammps(watch, options.steps)
        totals = []
        for _ in range(options.rounds):
            run = run_lammps([*watch, *under_tracer(laggard, trace)], options.steps)
            check_traced(laggard, trace)
            by_role = tracer_slices(run)
            slices = np.concatenate(list(by_role.values()))
            print(", ".join(f"{role} {np.diff(own).sum() / run.seconds / 10:.2f}% ({len(own) / run.seconds:.0f})"
                            for role, own in by_role.items()))
            beside = missing_percent(run, slices)
            samples = 100 * SAMPLE_SECONDS * (run.interrupts_a_second - plain.interrupts_a_second)
            totals.append(beside + samples + wrappers)
            print(f"{run.seconds:.1f} s: beside {beside:+.2f}%, samples {samples:+.2f}%, wrappers {wrappers:+.2f}%;"
                  f" control {missing_percent(plain, slices):+.2f}%,"
                  f" processor {np.diff(slices).sum() / run.seconds / 10:.2f}%", flush=True)
    print(f"untraced {plain.seconds:.1f} s; slowdown {interval(np.array(totals), '%')}, and {once_ms:.0f} ms once")
    if max(totals) > LIMIT_PERCENT:
        raise SystemExit(f"the worst, {max(totals):.2f}%, is over the limit of {LIMIT_PERCENT}%")


if __name__ == "__main__":
    main()
