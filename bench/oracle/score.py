#!/usr/bin/python3
"""Simulates programs, and tests what `report`, `stragglers` and `diff` say of them against the exact values.

    bench/oracle/score.py build/laggard [--seed 100000001] [--runs 100] [--noise TIMINGS.npy...] [--show 3]
    bench/oracle/score.py build/laggard --seed 100000001 7000000001 8000000001 --runs 700 200 100 --large half
    bench/oracle/score.py build/laggard --keep FOLDER --explain --seeds 100000007 100000019

Seeds under 100,000,000 draw programs of no particular field. From there on, the odd ones draw programs that are
modelled on real ones. From 7,000,000,000 on, they draw solvers that are stopped, hang, die or have an odd shape. From
8,000,000,000 on, they draw programs with 100 to 800 regions, or with particles that pile up. A true saving is what the
program gains when it runs again with the fix. It exits with 1 if any statement is false, be it a fact or an estimate.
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
from counted import Counted
from free_form import FreeForm
from mishaps import Unlucky
from naming import LEAST_COST, check_blame, check_causes
from program import Array, Program, noise_in
from report_claims import check_report
from simulations import Climate, Coupled, Solver
from stall_claims import check_diff, check_stragglers
from stated import statement_of
from training import Training
from truth import FULL_DETAIL, Marks, Tracing, Truth
from wide import ManyRegions, Particles, WideClimate

COMMANDS = ("report", "stragglers", "diff")
FIRST_MIXED_SEED = 100_000_000
FIRST_UNLUCKY_SEED = 7_000_000_000
FIRST_WIDE_SEED = 8_000_000_000
WIDE = [ManyRegions, Particles, ManyRegions, Particles, WideClimate]  # In turn.
# The steps for which a report has room with 98,304 ranks and 100 regions, and with 32,768 ranks and 40.
SEARCH_STEPS = (16, 58)
READ_STEPS = 6144  # Those of a long run's excerpt.
# By a seed's last digit.
APPLICATIONS = {1: Solver, 3: Climate, 5: Coupled, 7: Training, 9: Training}


def draw(seed: int, measured: Sequence[Array] = (), long: bool = False, ranks: int = 0,
         counts: bool = False) -> Program:
    if seed >= FIRST_WIDE_SEED:
        return WIDE[seed % len(WIDE)](seed, measured, ranks)
    if seed >= FIRST_UNLUCKY_SEED:
        return Unlucky(seed, measured, ranks)
    if counts:
        return Counted(seed, measured, ranks)
    if seed >= FIRST_MIXED_SEED and seed % 10 in APPLICATIONS:
        return APPLICATIONS[seed % 10](seed, measured, ranks)
    return FreeForm(seed, measured, long)


def search_steps_of(seed: int, large: str) -> int:
    """Zero for a run that is decoded whole. Seeds count in tens, since their last digit draws the kind of program."""
    return SEARCH_STEPS[seed // 20 % 2] if large == "all" or large == "half" and seed // 10 % 2 else 0


def mark(seed: int, laggard: Path, writer: Path, measured: Sequence[Array] = (), commands: Sequence[str] = COMMANDS,
         keep: Path | None = None, long: bool = False, ranks: int = 0, counts: bool = False,
         large: str = "none", partners: str = "none") -> Marks:
    program = draw(seed, measured, long, ranks, counts)
    run = program.run()
    tracing = Tracing(program, program.length(run), laggard, writer, search_steps_of(seed, large),
                      READ_STEPS if large == "excerpts" else 0, statement_of(seed, partners))
    marks = Marks(notes=[f"Seed {seed}, {tracing.kind}, {tracing.search_steps or 'all'} steps searched, "
                         f"{tracing.statement} partners, {run.wall / 1e9:.3g} s:", *program.story])
    with tempfile.TemporaryDirectory() as scratch:
        folder = keep or Path(scratch)
        try:
            truth = Truth(tracing, run, folder / f"{seed}.lag")
            if "report" in commands:
                check_causes(truth, marks)
                if truth.kind in FULL_DETAIL:
                    check_blame(truth, Truth(tracing, run, folder / f"{seed}-full.lag", FULL_DETAIL[truth.kind]), marks)
                check_report(truth, marks)
            if "stragglers" in commands:
                check_stragglers(truth, marks)
            if "diff" in commands:
                again = program.run(program.even * np.roll(program.noise, program.steps // 2, 0))
                check_diff(truth, Truth(tracing, again, folder / f"{seed}-even.lag"), marks)
        except Exception as error:
            marks.check("no answer that could be read", False, traceback.format_exception(error)[-2] + str(error))
    return marks


def examples(details: dict[int, str], show: int) -> list[str]:
    seeds = f"(seeds {' '.join(map(str, list(details)[:8]))})" if details else ""
    return [seeds, *(f"\n    {seed}: {details[seed]}" for seed in list(details)[:show])]


def print_score(marks: dict[int, Marks], show: int) -> None:
    false: dict[str, dict[int, str]] = defaultdict(dict)  # The facts. Estimates are among the aims.
    aims: dict[str, list[tuple[bool, int, str]]] = defaultdict(list)
    for seed, of in marks.items():
        for kind, detail in of.false_facts:
            false[kind].setdefault(seed, detail)
        for kind, met, detail in of.aims:
            aims[kind].append((met, seed, detail))
    for kind, seeds in sorted(false.items(), key=lambda of: -len(of[1])):
        print(f"FALSE {kind}: {len(seeds)} runs", *examples(seeds, show))
    for kind, tries in sorted(aims.items()):
        missed = {seed: detail for met, seed, detail in tries if not met}
        hits = sum(met for met, _, _ in tries)
        print(f"{kind}: {hits} of {len(tries)} ({hits / len(tries):.1%})", *examples(missed, show))

    def share(prefix: str) -> str:
        met = [met for kind, tries in aims.items() if kind.startswith(prefix) for met, _, _ in tries]
        return f"{sum(met)} of {len(met)} ({sum(met) / max(len(met), 1):.1%})"

    runs = marks.values()
    twofold = sum(any(kind.startswith("saving:") for kind, _ in of.false) for of in runs)
    widths = sorted(width for of in runs for width in of.widths) or [np.nan]
    print(f"\n{len(marks)} runs, {sum(bool(of.false_facts) for of in runs)} with a false fact, and "
          f"{sum(bool(of.false) for of in runs)} with any false statement. "
          f"{sum(len(of.false) for of in runs)} statements are false and {sum(of.true for of in runs)} true.",
          f"Estimates that hold: {share('estimate')}. Runs with a saving that is off twofold: {twofold}.",
          f"Causes that cost {LEAST_COST:.0%} or more, named with ranks, region and steps: {share('named')}. "
          f"In single steps at full detail: {share('in single steps, named')}.",
          f"Savings that are close: {share('saving')}.",
          f"In single steps at full detail, a range's top is {widths[len(widths) // 2]:.2f} times its foot in the "
          f"median, and {share('range holds')} hold the truth.",
          f"Runs over budget that blame nobody else than at full detail: {share('nobody else')}. "
          f"The others blame {sum(of.blamed_over_budget for of in runs)} more ranks.", sep="\n")
    if any(kind.startswith("nature") for kind in aims):
        print(f"Causes with the right nature: {share('nature')}. "
              f"Sound hardware is blamed in {len(false['sound hardware blamed'])} runs.")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("--writer", type=Path, help="clocked_trace, if it is not beside laggard")
    parser.add_argument("--seed", type=int, nargs="+", default=[FIRST_MIXED_SEED + 1], help="the first run's")
    parser.add_argument("--runs", type=int, nargs="+", default=[100], help="from each first seed")
    parser.add_argument("--every", type=int, default=1, help="the step between seeds: 2 keeps to one family")
    parser.add_argument("--seeds", type=int, nargs="+", help="just these runs")
    parser.add_argument("--ranks", type=int, default=0, help="about this many in each program that models a real one")
    parser.add_argument("--noise", type=Path, nargs="+", default=[],
                        help="measured timings, each with a .json file that gives its wait_regions")
    parser.add_argument("--commands", nargs="+", choices=COMMANDS, default=COMMANDS)
    parser.add_argument("--counts", action="store_true", help="solvers that count their cells and bytes")
    parser.add_argument("--long", action="store_true", help="runs so long that some steps stand for the others")
    parser.add_argument("--large", choices=["none", "half", "all", "excerpts"], default="none",
                        help="the runs whose report has room for as few steps as that of a large run; with "
                        "--long, `excerpts` reads each as one that is longer still")
    parser.add_argument("--partners", choices=["none", "true", "missing", "stale", "mixed"], default="none",
                        help="how well the programs state their neighbours")
    parser.add_argument("--show", type=int, default=1, help="examples of each kind of failure")
    parser.add_argument("--keep", type=Path, help="a folder for the traces. Those that it has are used again, so "
                        "empty it when the writing of traces has changed")
    parser.add_argument("--explain", action="store_true", help="say what each program is, and what is true of it")
    args = parser.parse_args()
    measured = []
    for path in args.noise:
        notes = json.loads(path.with_suffix(".json").read_text())
        waits = [notes["regions"].index(wait) if isinstance(wait, str) else wait for wait in notes["wait_regions"]]
        measured.append(noise_in(np.load(path).astype(float), waits))
    seeds = args.seeds or [first + run * args.every for first, runs in zip(args.seed, args.runs, strict=True)
                           for run in range(runs)]
    if args.keep:
        args.keep.mkdir(parents=True, exist_ok=True)
    writer = args.writer or args.laggard.with_name("clocked_trace")
    each = partial(mark, laggard=args.laggard.resolve(), writer=writer.resolve(),
                   measured=measured, commands=args.commands, keep=args.keep, long=args.long, ranks=args.ranks,
                   counts=args.counts, large=args.large, partners=args.partners)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        marks = dict(zip(seeds, pool.map(each, seeds)))
    for of in marks.values() if args.explain else []:
        print(*of.notes, sep="\n  ")
    for title, is_large in (("Decoded whole", False), ("As large runs", True)):
        if some := {seed: of for seed, of in marks.items() if bool(search_steps_of(seed, args.large)) == is_large}:
            print(f"\n{title}:")
            print_score(some, args.show)
    return any(of.false for of in marks.values())


if __name__ == "__main__":
    sys.exit(main())
