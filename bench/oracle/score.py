#!/usr/bin/python3
"""Simulates programs, and tests what `report`, `stragglers` and `diff` say of them against the exact values.

    bench/oracle/score.py build/laggard [--seed 1] [--runs 100] [--noise TIMINGS.npy...] [--show 3]

A true saving is what the program gains when it runs again with the fix. It exits with 1 if any statement is false.
"""

import argparse
import json
import os
import sys
import tempfile
import traceback
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from program import Array, Program, noise_in
from report_claims import check_report
from stall_claims import check_diff, check_stragglers
from truth import Marks, Tracing, Truth

COMMANDS = ("report", "stragglers", "diff")


def mark(seed: int, laggard: Path, writer: Path, measured: Sequence[Array] = (), commands: Sequence[str] = COMMANDS,
         keep: Path | None = None, long: bool = False) -> Marks:
    program = Program(seed, measured, long)
    run = program.run()
    tracing = Tracing(program, run.wall, laggard, writer)
    marks = Marks()
    with tempfile.TemporaryDirectory() as scratch:
        folder = keep or Path(scratch)
        truth = Truth(tracing, run, folder / f"{seed}.lag")
        if keep:
            print(f"Seed {seed}, {tracing.kind}, {run.wall / 1e9:.3g} s:", *program.story, sep="\n  ")
        try:
            if "report" in commands:
                check_report(truth, marks)
            if "stragglers" in commands:
                check_stragglers(truth, marks)
            if "diff" in commands:
                again = program.run(program.even * np.roll(program.noise, program.steps // 2, 0))
                check_diff(truth, Truth(tracing, again, folder / f"{seed}-even.lag"), marks)
        except (RuntimeError, ValueError, IndexError, KeyError) as error:
            marks.check("no answer that could be read", False, traceback.format_exception(error)[-2] + str(error))
    return marks


def examples(details: dict[int, str], show: int) -> list[str]:
    seeds = f"(seeds {' '.join(map(str, list(details)[:8]))})" if details else ""
    return [seeds, *(f"\n    {seed}: {details[seed]}" for seed in list(details)[:show])]


def print_score(marks: dict[int, Marks], show: int) -> None:
    false: dict[str, dict[int, str]] = defaultdict(dict)
    aims: dict[str, list[tuple[bool, int, str]]] = defaultdict(list)
    for seed, of in marks.items():
        for kind, detail in of.false:
            false[kind].setdefault(seed, detail)
        for kind, met, detail in of.aims:
            aims[kind].append((met, seed, detail))
    for kind, seeds in sorted(false.items(), key=lambda of: -len(of[1])):
        print(f"FALSE {kind}: {len(seeds)} runs", *examples(seeds, show))
    for kind, tries in sorted(aims.items()):
        missed = {seed: detail for met, seed, detail in tries if not met}
        hits = sum(met for met, _, _ in tries)
        print(f"{kind}: {hits} of {len(tries)} ({hits / len(tries):.1%})", *examples(missed, show))
    savings = [met for kind, tries in aims.items() if kind.startswith("saving") for met, _, _ in tries]
    print(f"{len(marks)} runs, {sum(bool(of.false) for of in marks.values())} with a false statement. "
          f"{sum(len(of.false) for of in marks.values())} statements are false and "
          f"{sum(of.true for of in marks.values())} true. {sum(savings)} of {len(savings)} savings are close.")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("--writer", type=Path, help="clocked_trace, if it is not beside laggard")
    parser.add_argument("--seed", type=int, default=1, help="the first run's")
    parser.add_argument("--runs", type=int, default=100)
    parser.add_argument("--noise", type=Path, nargs="+", default=[],
                        help="measured timings, each with a .json file that gives its wait_regions")
    parser.add_argument("--commands", nargs="+", choices=COMMANDS, default=COMMANDS)
    parser.add_argument("--long", action="store_true", help="runs so long that some steps stand for the others")
    parser.add_argument("--show", type=int, default=1, help="examples of each kind of failure")
    parser.add_argument("--keep", type=Path, help="a folder for the traces; also says what each program is")
    args = parser.parse_args()
    measured = []
    for path in args.noise:
        notes = json.loads(path.with_suffix(".json").read_text())
        waits = [notes["regions"].index(wait) if isinstance(wait, str) else wait for wait in notes["wait_regions"]]
        measured.append(noise_in(np.load(path).astype(float), waits))
    seeds = range(args.seed, args.seed + args.runs)
    writer = args.writer or args.laggard.with_name("clocked_trace")
    each = partial(mark, laggard=args.laggard.resolve(), writer=writer.resolve(),
                   measured=measured, commands=args.commands, keep=args.keep, long=args.long)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        marks = dict(zip(seeds, pool.map(each, seeds)))
    print_score(marks, args.show)
    return any(of.false for of in marks.values())


if __name__ == "__main__":
    sys.exit(main())
