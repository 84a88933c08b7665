"""Runs the jobs of CI side by side, with CTest as the scheduler. journal/ci-scheduler.md has the reasons.

A name is a part of parts.toml, or selects a job and those below it: `tidy`, `bugs/ticks`, `faults/root_down`.
"""

import argparse
import json
import math
import shutil
import subprocess
import sys
import time
from dataclasses import replace

from all_jobs import PARTS, WORKERS, all_jobs, suites_of_part
from costs import cost_of, save_costs
from kinds import (CORES, CORES_OF_A_LANE, FOLDER, LINTERS_CORES, SANITIZED_CORES, SOURCE, STAGES, TESTS_ARE_OVER,
                   Cores, Job, Kind)
from outcomes import JUNIT, read_outcomes, summarize

# Sleepers have deadlines, so they may ask for only this share of the shared cores. The suites take some more.
SLEEPERS_PERCENT = 45
# Each takes up to a gigabyte for each core.
BUILDS_AT_ONCE = 3
# Only a hung job takes this long, even on two cores.
LONGEST_SECONDS = 6 * 3600 if len(CORES) < 16 else 3600


def divide_cores(jobs: list[Job]) -> Cores:
    """Makes so many lanes that the timed jobs end at about the same time as the other tests."""
    timed = sum(cost_of(job).seconds * CORES_OF_A_LANE for job in jobs if job.kind is Kind.TIMED)
    shared = sum(cost_of(job).seconds * cost_of(job).claimed_load() / SLEEPERS_PERCENT
                 for job in jobs if job.kind is Kind.SLEEPER)
    shared += sum(cost_of(job).seconds * WORKERS / 2 for job in jobs if job.kind is Kind.SUITE)
    return Cores.with_lanes(math.ceil(len(CORES) / CORES_OF_A_LANE * timed / (timed + shared)) if timed else 0)


def select(jobs: list[Job], names: list[str]) -> list[Job]:
    """The jobs of those names, and what they need."""
    by_name, chosen = {job.name: job for job in jobs}, set()
    for name in names:
        if not (found := {job.name for job in jobs if f"{job.name}/".startswith(f"{name.rstrip('/')}/")}):
            sys.exit(f"There is no job or part called {name}. `.ci/run --list` shows them.")
        chosen |= found
    while more := {need for name in chosen for need in by_name[name].needs} - chosen:
        chosen |= more
    return [job for job in jobs if job.name in chosen]


def resources_of(cores: Cores) -> dict[str, list[dict[str, object]]]:
    return {
        "lanes": [{"id": "cores_" + "_".join(map(str, lane)), "slots": 1} for lane in cores.lanes or [CORES]],
        "load": [{"id": "shared", "slots": max(100, len(cores.shared) * SLEEPERS_PERCENT)}],
        "builds": [{"id": "all", "slots": BUILDS_AT_ONCE}],
        "fillers": [{"id": "all", "slots": len(CORES)}],
    }


def ctest_entry(job: Job, cores: Cores, names: set[str]) -> str:
    load = cost_of(job).claimed_load()
    claim = {Kind.TIMED: "lanes:1", Kind.SLEEPER: f"load:{load}", Kind.FIRST: "builds:1", Kind.BUILD: "builds:1",
             Kind.FILLER: "fillers:1"}
    properties = {
        "COST": cost_of(job).seconds,
        "FIXTURES_SETUP": job.name if job.name.startswith("build/") else "",
        "FIXTURES_REQUIRED": ";".join(job.needs),
        "DEPENDS": ";".join(name for name in job.after if name in names),
        "RESOURCE_GROUPS": claim.get(job.kind, ""),
        "RUN_SERIAL": job.kind is Kind.TIMED and not cores.lanes,
    }
    own = {Kind.FIRST: CORES, Kind.SANITIZED: SANITIZED_CORES, Kind.BUILD: LINTERS_CORES, Kind.FILLER: LINTERS_CORES}
    allowed = ",".join(map(str, own.get(job.kind, cores.shared)))
    words = [job.name, sys.executable, "-B", f"{SOURCE}/.ci/on_cores.py", job.name, job.kind.value, allowed,
             *job.command]
    return (f"add_test({' '.join(f'[[{word}]]' for word in words)})\n"
            f"set_tests_properties([[{job.name}]] PROPERTIES "
            + " ".join(f"{key} [[{value}]]" for key, value in properties.items() if value) + ")\n")


def in_stages(jobs: list[Job]) -> list[Job]:
    """Adds a job for each stage's end, which the next stage's jobs wait for."""
    staged: list[Job] = []
    before: list[str] = []
    for number, kinds in enumerate(STAGES, 1):
        stage = [replace(job, after=job.after + before) for job in jobs if job.kind in kinds]
        end = Job(f"end-of-stage-{number}", Kind.FIRST, ["true"], after=before + [job.name for job in stage])
        staged, before = [*staged, *stage, end], [end.name]
    tests = ["end-of-stage-2", *(job.name for job in jobs if job.kind is Kind.SANITIZED)]
    return [*staged, Job("end-of-the-tests", Kind.FIRST, ["touch", str(TESTS_ARE_OVER)], after=tests)]


def run_with_ctest(jobs: list[Job], cores: Cores) -> None:
    for folder in [FOLDER, *(job.results for job in jobs if job.results)]:
        shutil.rmtree(folder, ignore_errors=True)
    FOLDER.mkdir()
    jobs = in_stages(jobs)
    names = {job.name for job in jobs}
    (FOLDER / "CTestTestfile.cmake").write_text("".join(ctest_entry(job, cores, names) for job in jobs))
    (FOLDER / "resources.json").write_text(
        json.dumps({"version": {"major": 1, "minor": 0}, "local": [resources_of(cores)]}))
    subprocess.run(["ctest", "--test-dir", FOLDER, f"-j{len(jobs)}", "--resource-spec-file", FOLDER / "resources.json",
                    "--timeout", str(LONGEST_SECONDS), "--output-on-failure", "--output-junit", JUNIT])


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--control", action="store_true", help="run the bugs' scripts without their triggers")
    parser.add_argument("--save-costs", action="store_true", help="put this run's times into costs.tsv")
    parser.add_argument("--list", action="store_true", help="only print the jobs")
    args = parser.parse_intermixed_args()
    began, jobs, names = time.monotonic(), all_jobs(args.control), []
    for name in dict.fromkeys(args.names) or [job.name for job in jobs if not job.name.startswith("build/")]:
        if name in PARTS:
            suites = suites_of_part(name)
            jobs += suites
            names += [job.name for job in suites] + [f"bugs/{folder}" for folder in PARTS[name].get("bugs", [])]
        else:
            names.append(name)
    jobs = select(jobs, names)
    if args.list:
        print(*(f"{job.kind.value:10}{job.name}" for job in jobs), sep="\n")
        return 0
    print(f"{len(jobs)} jobs on {len(CORES)} cores. None is left out, however long that takes.", flush=True)
    run_with_ctest(jobs, divide_cores(jobs))
    outcomes = read_outcomes(jobs)
    if args.save_costs:
        save_costs(outcomes)
    return 0 if summarize(outcomes, time.monotonic() - began) else 1


if __name__ == "__main__":
    sys.exit(main())
