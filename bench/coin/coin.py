#!/usr/bin/python3
"""Measures what `laggard run` costs an unmodified MPI program that has a rank on every core.

Whole runs differ by some percent, which hides a cost of under one. So each part has its control within the run:

  beats     A coin puts each beat on time or 256 ms later. This is the progress that is missing while any of the
            tracer's threads work for that beat, against the same time at the other moment. `control` does the
            same half a beat later, and should be nothing.
  between   The same for every other wake-up of any of its threads, such as a peek, against the time just beside it.
  samples   Likewise for each sample.
  wrappers  In the last third of the steps, a coin sends each step's MPI calls through the tracer or straight to MPI.

Intervals hold 95%. It fails if the loss may be over --limit, or if a count passes its limit. Those hardly depend on
the machine, so they show a change that the noise would hide.
"""

import argparse
import os
import pickle
import tempfile
from pathlib import Path

import numpy as np

from losses import BEAT, Losses, Share
from timed_programs import PROGRAMS
from tossed_run import CORES, Trial, run_trial

MOST_A_SECOND = {"wake-ups": 50, "samples": 60, "looks": 15}  # For LAMMPS on 32 cores.


def report(trial: Trial, skipped_seconds: float) -> tuple[Share, dict[str, float]]:
    losses = Losses(trial, skipped_seconds)
    parts = {"beats": losses.beats(), "between": losses.between_beats(), "samples": losses.samples(),
             "wrappers": losses.wrappers()}
    total = sum(parts.values(), Share())
    seconds = losses.end - losses.begin
    slices = {role: losses.within(own) for role, own in trial.slices.items()}
    ms = {role: 1e3 * np.diff(own).sum() / seconds for role, own in slices.items()}
    counts = {"wake-ups": sum(map(len, slices.values())) / seconds,
              "samples": len(losses.within(trial.samples)) / seconds,
              "looks": len(losses.within(trial.looks)) / seconds}
    print(f"{seconds:.0f} s of steps of {1e3 * losses.usual.mean():.2f} ms; ms/s (wake-ups/s):",
          ", ".join(f"{role} {ms[role]:.2f} ({len(own) / seconds:.1f})" for role, own in slices.items()))
    print(f"{sum(ms.values()):.2f} ms/s,", ", ".join(f"{count:.1f} {what}/s" for what, count in counts.items()))
    print(", ".join(f"{name} {share}" for name, share in parts.items()) + f"; control {losses.beats(BEAT / 2)}")
    print(f"loss {total}")
    return total, counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", nargs="?", choices=PROGRAMS, default="lammps")
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--steps", type=int, default=60000)
    parser.add_argument("--skip", type=float, default=12, help="seconds of the tracer's start, which are left out")
    parser.add_argument("--limit", type=float, default=1, help="in percent")
    parser.add_argument("--untraced", action="store_true", help="all should then be nothing")
    parser.add_argument("--peer", default="", help="another tool's library to preload, in place of Laggard")
    parser.add_argument("--plant", type=float, default=0, help="a cost in percent, for the beats and for the wrappers")
    parser.add_argument("--keep", type=Path, help="a file for the run's times; if it is there, it is only read")
    options = parser.parse_args()
    kept = options.keep and options.keep.resolve()
    if kept and kept.exists():
        trial = pickle.loads(kept.read_bytes())
    else:
        laggard = None if options.untraced or options.peer else options.build.resolve() / "laggard"
        with tempfile.TemporaryDirectory() as scratch:
            os.chdir(scratch)
            program = PROGRAMS[options.program](CORES, options.steps)
            trial = run_trial(program, options.steps * 2 // 3, laggard, options.peer, options.plant / 100)
        if kept:
            kept.write_bytes(pickle.dumps(trial))
    total, counts = report(trial, options.skip)
    over = [what for what, count in counts.items() if count > MOST_A_SECOND[what]]
    if total.value + total.margin > options.limit:
        over.append("the loss")
    if over:
        raise SystemExit(f"over a limit: {', '.join(over)}")


if __name__ == "__main__":
    main()
