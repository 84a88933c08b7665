#!/usr/bin/python3
"""Slows small functions of a real program late in a traced run, and checks the names that Laggard gives.

    bench/names/plantings.py build/laggard lammps|gromacs|meep|openfoam FOLDER [--seed 1] [--quiet-seconds 120]

It needs four free cores, perf, and Debian's lammps, gromacs, python3-meep-openmpi or openfoam. Five functions are drawn
from those of the program's library that take under 10% of the time. One after the other, each adds 20 to 50% to one
rank's time, by computing or by sleeping: four for 10 s, and the last up to the end. Each gets two verdicts: of the
region that grew most in the trace, and of the report's findings. `outer` is a function around the right one.
`perf record` watches the same run, and the last line gives the largest difference in any rank's leading functions.
"""

import argparse
import collections
import json
import os
import random
import re
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from programs import PROGRAMS, Program

SOURCE = Path(__file__).resolve().parent / "plant.c"
# Laggard gives the time of these to their callers, or calls it waiting.
UNNAMED = r"kernel\.|unknown|vdso|mca_|lib(c\.|m\.|gomp|mpi\.|open-|std|fftw|laggard)|/python3"
PERF_HZ = 97
PLANTINGS = 5
SLOT_SECONDS = 36
TRIAL_SECONDS = 20


@dataclass
class Planting:
    symbol: str
    rank: int = -1
    sleeps: int = 0
    begin: float = 0
    end: float = 0
    share: float = 0


def output(*command: Any, **options: Any) -> str:
    return str(subprocess.run([str(word) for word in command], capture_output=True, text=True, **options).stdout)


def plain_name(symbol: str) -> str:
    """As Laggard calls it."""
    name = output("c++filt", "-p", symbol.split(".")[0].split("@")[0]).strip().replace("(anonymous namespace)::", "")
    while (shorter := re.sub(r"<[^<>]*>|\[abi:\w+\]", "", name)) != name:
        name = shorter
    return "::".join(name.split("::")[-2:])


def run(program: Program, plantings: list[Planting], seconds: float, before: list[Any]) -> None:
    Path("plantings.h").write_text("#define PLANTINGS " + " ".join(
        f"PLANT({number}, {p.symbol}, {p.rank}, {p.sleeps}, {p.begin}, {p.end}, {p.share})"
        for number, p in enumerate(plantings)))
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-include", "plantings.h", SOURCE, "-o", "plant.so"], check=True)
    for old in [*Path().glob("calls.*"), *Path().glob("perf.*")]:
        old.unlink()
    rank = (f'exec perf record -qN -e cpu-clock -F {PERF_HZ} -o perf.$OMPI_COMM_WORLD_RANK --'
            f' timeout -s KILL {seconds} env LD_PRELOAD="$LD_PRELOAD $PWD/plant.so" "$@"')
    variables = {"OMP_NUM_THREADS": str(program.threads), "PLANTED_LIBRARY": str(program.library), **program.variables}
    launch = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", program.ranks]
    command = [str(word) for word in [*before, *launch, "sh", "-c", f"({rank}); sleep 2", "sh", *program.command]]
    with open("said", "w") as said:
        subprocess.run(command, env={**os.environ, **variables}, stdout=said, stderr=said, stdin=subprocess.DEVNULL)


def perf_seconds(program: Program, rank: int, *flags: str) -> dict[str, float]:
    """By symbol: the main thread's time, or the mean of all threads for a function that others run too."""
    main: dict[str, float] = collections.defaultdict(float)
    others: dict[str, float] = collections.defaultdict(float)
    samples = output("perf", "script", "-i", f"perf.{rank}", "--no-demangle", "-F", "pid,tid,ip,sym,dso", *flags)
    for line in samples.splitlines():
        ids, _, symbol, *_, file = line.split()
        if not re.search(UNNAMED, symbol + file):
            (main if len(set(ids.split("/"))) == 1 else others)[symbol] += 1 / PERF_HZ
    return {symbol: (main[symbol] + others[symbol]) / (program.threads if others[symbol] else 1)
            for symbol in [*main, *others]}


def small_functions(program: Program) -> list[str]:
    """Those that were seen to run, and that every rank goes on calling often and through the dynamic linker."""
    exported = {line.split()[-1] for line in output("nm", "-D", "--defined-only", program.library).splitlines()
                if " _Z" in line}
    run(program, [], 2 * TRIAL_SECONDS, [])
    after_set_up = [perf_seconds(program, rank, "--time", "50%-100%") for rank in range(program.ranks)]
    large = {symbol for seconds in after_set_up for symbol in seconds if seconds[symbol] >= 0.1 * TRIAL_SECONDS}
    small = sorted(exported & set(perf_seconds(program, 0)) - large)
    # Counting calls slows a program's set-up down, and its functions must not pass for those of the steps.
    run(program, [Planting(symbol, begin=time.time() + 2 * TRIAL_SECONDS) for symbol in small], 3 * TRIAL_SECONDS, [])
    calls = np.min([np.fromfile(f"calls.{rank}", np.int64)[:len(small)] for rank in range(program.ranks)], axis=0)
    called = [symbol for symbol, count in zip(small, calls) if 5 < count / TRIAL_SECONDS < 1e5]
    return list({plain_name(symbol): symbol for symbol in called}.values())


def function_of(region: str) -> str:
    return re.split(r" in | \(", region)[0]


def judge(laggard: Path, program: Program, plantings: list[Planting]) -> None:
    def read(command: str) -> list[Any]:
        return [json.loads(line) for line in output(laggard, command, "trace.lag", "--json").splitlines()]

    regions = read("info")[0]["regions"]
    parents = {region["name"]: region.get("parent") for region in regions}
    windows = read("windows")
    findings = [finding for finding in read("report")[0]["findings"] if finding["region"]]
    output(laggard, "export", "trace.lag", "--format", "npy", "--out", "trace.npy")
    values = np.nan_to_num(np.load("trace.npy")) / 1e9
    ends = np.array([window.get("end_unix_ms", 0) / 1e3 for window in windows])
    is_work = np.array([region["kind"] == "work" for region in regions])

    def verdict(region: str, function: str) -> str:
        if function in map(function_of, region.split(" in ")):
            return "right"
        outer = {parents[name] for name in parents if function_of(name) == function}
        for _ in parents:
            outer |= {parents[name] for name in outer if name}
        return "outer" if region in outer else f"WRONG ({region})"

    for planting in plantings:
        function = plain_name(planting.symbol)
        during = (ends > planting.begin) & (ends < planting.end)
        excess = values[during, planting.rank].sum(0) - np.delete(values[during].sum(0), planting.rank, 0).mean(0)
        quiet = (ends > 0) & (ends < plantings[0].begin)
        usual = values[quiet, planting.rank].sum(0) - np.delete(values[quiet].sum(0), planting.rank, 0).mean(0)
        growth = (excess - usual * values[during].sum() / values[quiet].sum()) * is_work
        own = sum(ns for ns, region in zip(growth, regions) if verdict(region["name"], function) == "right")
        grown = regions[growth.argmax()]["name"]
        first, last = (windows[at]["first_step"] for at in np.flatnonzero(during)[[0, -1]])
        found = [verdict(f["region"], function) for f in findings if f["ranks"] == [planting.rank]
                 and min(last, f["first_step"] + f["steps"]) - max(first, f["first_step"]) > f["steps"] / 3]
        added = planting.share / (1 + planting.share) * values[during, planting.rank].sum()
        print(f"{function[-28:]} +{planting.share:.0%} {'off' if planting.sleeps else 'on'}:"
              f" trace {verdict(grown, function)} {own / added:.0%}, report {' '.join(found) or 'none'}")

    differences = []
    for rank in range(program.ranks):
        totals: dict[str, float] = collections.defaultdict(float)
        for symbol, seconds in perf_seconds(program, rank).items():
            totals[plain_name(symbol)] += seconds
        for function in sorted(totals, key=totals.__getitem__)[-8:]:
            ours = sum(values[:, rank, column].sum() for column, region in enumerate(regions)
                       if region["name"].split(" in ")[0] == function and " (" not in region["name"])
            differences.append((abs(ours - totals[function]) / values[:, rank].sum(), function))
    print("perf: {:.1%} in {}".format(*max(differences)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=lambda path: Path(path).resolve())
    parser.add_argument("program", choices=PROGRAMS)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--quiet-seconds", type=float, default=120)
    parser.add_argument("--plantings", type=int, default=PLANTINGS)
    args = parser.parse_args()
    args.folder.mkdir(parents=True)
    os.chdir(args.folder)
    program = PROGRAMS[args.program](Path.cwd())
    draw = random.Random(f"{args.program} {args.seed}")
    symbols = draw.sample(small_functions(program), args.plantings)
    slots = time.time() + 2 + args.quiet_seconds + SLOT_SECONDS * np.arange(args.plantings + 1)
    plantings = []
    for symbol, slot in zip(symbols, slots):
        begin = slot + draw.uniform(0, SLOT_SECONDS - 16)
        end = slots[-1] + SLOT_SECONDS if symbol == symbols[-1] else begin + 10
        rank, sleeps, share = draw.randrange(program.ranks), draw.randrange(2), draw.uniform(0.2, 0.5)
        plantings.append(Planting(symbol, rank, sleeps, begin, end, share))
    Path("plantings.json").write_text(json.dumps([vars(planting) for planting in plantings]))
    run(program, plantings, slots[-1] - time.time() + 2, [args.laggard, "run", "--"])
    judge(args.laggard, program, plantings)


if __name__ == "__main__":
    main()
