#!/usr/bin/python3
"""Traces seeded MPI programs that keep their own books, and holds each trace against them.

    audit.py build/laggard --seed 1 --runs 100

Each rank's work and waiting must be within 2% of its time, each function within its stated error, and no finding may
name a function in which its ranks were not slower. Undecided time counts as neither, so it uses that 2% up. Its share
is given too. Each job needs a core for each rank.
"""

import argparse
import json
import os
import queue
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import seeded_programs

HERE = Path(__file__).resolve().parent
LAUNCHERS: dict[str, list[str]] = {
    "openmpi": ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"], "mpich": []}
MOST_ERROR = 0.02
LISTED_RANKS = 10  # The exact lists hold so many. With more, the codec's errors count against the trace too.
# Reading the stopwatch and calling a function are in nobody's books.
SLACK = 0.005

Seconds = dict[str, float]


def call(*command: object, cwd: Path) -> str:
    done = subprocess.run([str(word) for word in command], cwd=cwd, capture_output=True, text=True, timeout=300,
                          stdin=subprocess.DEVNULL)
    if done.returncode != 0:
        raise RuntimeError(f"{command} failed: {done.stderr[-2000:]}")
    return done.stdout


def function_of(region: str) -> str:
    """Its time off the processor, and under each caller, is the function's."""
    return region.split(" ")[0]


def of_kind(kind: str, traced: Seconds, regions: list[dict[str, Any]]) -> float:
    return sum(traced[region["name"]] for region in regions if region["kind"] == kind)


def faults_of_rank(rank: int, books: Seconds, traced: Seconds, regions: list[dict[str, Any]]) -> list[str]:
    whole = sum(books.values())
    pairs = [("waiting", of_kind("wait", traced, regions), books["waited"], MOST_ERROR * whole),
             ("work", of_kind("work", traced, regions), whole - books["waited"], MOST_ERROR * whole)]
    for function in seeded_programs.FUNCTIONS:
        own = [region for region in regions if function_of(region["name"]) == function]
        # One that has no region lies in its caller's or with the rest, whose errors must cover it.
        stated = [region.get("sampling_error_ns", 0) / 1e9 for region in own or regions]
        pairs.append((function, sum(traced[region["name"]] for region in own), books[function],
                      (sum(stated) if own else max(stated)) + SLACK * whole))
    return [f"rank {rank}'s {what} is {came:.2f} s for {true:.2f} ±{error:.2f}"
            for what, came, true, error in pairs if abs(came - true) > error]


def faults_of_findings(findings: list[dict[str, Any]], books: list[Seconds]) -> list[str]:
    faults = []
    for finding in findings:
        function, ranks = function_of(finding["region"] or ""), finding["ranks"]
        others = [rank for rank in range(len(books)) if rank not in ranks]
        if function not in seeded_programs.FUNCTIONS or not ranks or not others or finding["kind"] == "core_taken":
            continue
        own, theirs = (sum(books[rank][function] for rank in some) / len(some) for some in (ranks, others))
        if own - theirs < 0.1 * finding["lost_ns"] / 1e9:
            faults.append(f"{function} is blamed for {own - theirs:+.2f} s: {finding['text']}")
    return faults


def audit(seed: int, args: argparse.Namespace, folder: Path, cores: str) -> tuple[list[str], float, float, float]:
    """The faults, and three shares of the worst rank's time: its waiting's error, in no right function, undecided."""
    program = (seeded_programs.make_steady(seed, args.ranks) if args.steady
               else seeded_programs.make(seed, args.ranks, args.longest))
    mpi = args.mpi or list(LAUNCHERS)[seed % 2]
    build = args.laggard.parent
    (folder / "app.c").write_text(program.source)
    recorder = [f"-I{HERE.parents[1]}/include", f"-L{build}", f"-Wl,-rpath,{build}", "-llaggard"]
    recorder = recorder if program.has_own_regions else []
    call(f"mpicc.{mpi}", "-O2", "-g", "-w", "-pthread", f"-I{HERE}", "app.c", *recorder,
         "-o", "app", cwd=folder)
    call("taskset", "-c", cores, args.laggard, "run", "--out", "t.lag", "--", f"mpirun.{mpi}", *LAUNCHERS[mpi],
         "-n", program.ranks, "./app", cwd=folder)

    def read(command: str) -> list[Any]:
        return [json.loads(line) for line in call(args.laggard, command, "t.lag", "--json", cwd=folder).splitlines()]

    books = [{name: float(seconds) for name, seconds in map(str.split, (folder / f"books{rank}").open())}
             for rank in range(program.ranks)]
    traced: list[Seconds] = [defaultdict(float) for _ in books]
    windows = {(window["first_step"], window["steps"]) for window in read("windows")}
    regions = read("info")[0]["regions"]
    if program.ranks <= LISTED_RANKS:
        for line in read("slowest"):
            for rank, ns in zip(line["ranks"], line["ns"]):
                traced[rank][line["region"]] += ns / 1e9 * ((line["first_step"], line["steps"]) in windows)
    else:
        call(args.laggard, "export", "t.lag", "--format", "npy", "--out", "t.npy", cwd=folder)
        for own_seconds, sums in zip(traced, np.nansum(np.load(folder / "t.npy"), axis=0) / 1e9):
            own_seconds.update(zip((region["name"] for region in regions), sums))
    faults = faults_of_findings(read("report")[0]["findings"], books)
    waiting = misplaced = undecided = 0.0
    for rank, (own, came) in enumerate(zip(books, traced)):
        faults += faults_of_rank(rank, own, came, regions)
        waiting = max(waiting, abs(of_kind("wait", came, regions) - own["waited"]) / sum(own.values()))
        undecided = max(undecided, of_kind("undecided", came, regions) / sum(own.values()))
        lacking = (own[function] - sum(seconds for name, seconds in came.items() if function_of(name) == function)
                   for function in seeded_programs.FUNCTIONS)
        misplaced = max(misplaced, sum(max(seconds, 0) for seconds in lacking) / sum(own.values()))
    return faults, waiting, misplaced, undecided


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=lambda path: Path(path).resolve())
    parser.add_argument("--seed", type=int, default=1, help="the first program's")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--steady", action="store_true", help="programs that seldom change; give them 16 ranks")
    parser.add_argument("--longest", type=float, default=30, help="the most seconds of one function")
    parser.add_argument("--mpi", choices=LAUNCHERS, help="by default they take turns")
    parser.add_argument("--keep", type=Path, help="a folder for each program and its trace")
    args = parser.parse_args()

    cores = sorted(os.sched_getaffinity(0))
    jobs = max(1, len(cores) // args.ranks)
    free_cores: queue.Queue[str] = queue.Queue()
    for job in range(jobs):
        free_cores.put(",".join(map(str, cores[job::jobs])))

    def passes(seed: int) -> bool:
        own_cores = free_cores.get()
        with tempfile.TemporaryDirectory() as scratch:
            folder = (args.keep or Path(scratch)) / str(seed)
            folder.mkdir(parents=True)
            try:
                faults, waiting, misplaced, undecided = audit(seed, args, folder, own_cores)
            finally:
                free_cores.put(own_cores)
        print(f"seed {seed}: waiting is off by {waiting:.1%}, {misplaced:.1%} is misplaced, and {undecided:.1%} is "
              "undecided.", *faults, sep="\n    ", flush=True)
        return not faults

    with ThreadPoolExecutor(jobs) as pool:
        right = sum(pool.map(passes, range(args.seed, args.seed + args.runs)))
    print(f"{right} of {args.runs} are right")
    return int(right < args.runs)


if __name__ == "__main__":
    sys.exit(main())
