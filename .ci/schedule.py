"""Runs the jobs of CI side by side, with CTest as the scheduler. journal/ci-scheduler.md has the reasons.

A name is a part of parts.toml, or selects a job and those below it: `tidy`, `bugs/ticks`, `faults/root_down`.
`compute` is the builds and linters. `failed` is the jobs that did not pass when they were last asked for.
`quick`, before any parts, takes only their unit tests, some seeds, the style, and clang-tidy on changed files.
"""

import argparse
import contextlib
import json
import math
import shutil
import subprocess
import sys
import time
from dataclasses import replace

from all_jobs import WORKERS, all_jobs
from costs import cost_of, save_costs
from kinds import CORES, CORES_OF_A_LANE, FOLDER, SOURCE, STAGES, Cores, Job, Kind, log_of, receipt_of
from outcomes import summarize, write_times
from selection import LEFT_OUT_BY_QUICK, quick_jobs, select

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


def resources_of(cores: Cores) -> dict[str, list[dict[str, object]]]:
    return {
        "lanes": [{"id": "cores_" + "_".join(map(str, lane)), "slots": 1} for lane in cores.lanes or [CORES]],
        "load": [{"id": "shared", "slots": max(100, len(cores.shared) * SLEEPERS_PERCENT)}],
        "builds": [{"id": "all", "slots": BUILDS_AT_ONCE}],
        "fillers": [{"id": "all", "slots": len(CORES)}],
    }


def ctest_entry(job: Job, cores: Cores) -> str:
    load = cost_of(job).claimed_load()
    claim = {Kind.TIMED: "lanes:1", Kind.SLEEPER: f"load:{load}", Kind.BUILD: "builds:1", Kind.FILLER: "fillers:1"}
    properties = {
        "COST": cost_of(job).seconds,
        "FIXTURES_SETUP": job.name if job.name.startswith("build/") else "",
        "FIXTURES_REQUIRED": ";".join(job.needs),
        "DEPENDS": ";".join(job.after),
        "RESOURCE_GROUPS": claim.get(job.kind, ""),
        "RUN_SERIAL": job.kind is Kind.TIMED and not cores.lanes,
    }
    allowed = ",".join(map(str, cores.shared if job.kind in STAGES["tests"] else CORES))
    words = [job.name, sys.executable, "-B", f"{SOURCE}/.ci/on_cores.py", job.name, job.kind.value, allowed,
             *job.command]
    return (f"add_test({' '.join(f'[[{word}]]' for word in words)})\n"
            f"set_tests_properties([[{job.name}]] PROPERTIES "
            + " ".join(f"{key} [[{value}]]" for key, value in properties.items() if value) + ")\n")


def in_stages(jobs: list[Job]) -> list[Job]:
    """Adds a job for each stage's end, which the next stage's jobs wait for."""
    staged: list[Job] = []
    before: list[str] = []
    for number, kinds in enumerate(STAGES.values(), 1):
        stage = [replace(job, after=before) for job in jobs if job.kind in kinds]
        end = Job(f"end-of-stage-{number}", Kind.FILLER, ["true"], after=before + [job.name for job in stage])
        staged, before = [*staged, *stage, end], [end.name]
    return staged


def forget_last_run(job: Job) -> None:
    """What other jobs have left stays, so that running one job again loses nothing of a whole run."""
    receipt_of(job.name).unlink(missing_ok=True)
    log_of(job.name).parent.mkdir(parents=True, exist_ok=True)
    log_of(job.name).write_text(f"It did not start. It needs: {', '.join(job.needs) or 'no other job'}")
    if job.results:
        shutil.rmtree(job.results, ignore_errors=True)


def run_with_ctest(jobs: list[Job], cores: Cores) -> None:
    for job in jobs:
        forget_last_run(job)
    # CTest would start with the jobs that failed last, whatever their cost.
    shutil.rmtree(FOLDER / "Testing", ignore_errors=True)
    jobs = in_stages(jobs)
    (FOLDER / "CTestTestfile.cmake").write_text("".join(ctest_entry(job, cores) for job in jobs))
    (FOLDER / "resources.json").write_text(
        json.dumps({"version": {"major": 1, "minor": 0}, "local": [resources_of(cores)]}))
    # After Ctrl-C, what has been measured is still reported and saved.
    with contextlib.suppress(KeyboardInterrupt):
        subprocess.run(["ctest", "--test-dir", FOLDER, f"-j{len(jobs)}", "--timeout", str(LONGEST_SECONDS),
                        "--resource-spec-file", FOLDER / "resources.json", "--output-on-failure"])


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--since", default="main", metavar="COMMIT",
                        help="for `quick`: a file has changed if it has since this branch left COMMIT (default: main)")
    parser.add_argument("--control", action="store_true", help="run the bugs' scripts without their triggers")
    parser.add_argument("--save-costs", action="store_true", help="put this run's times into costs.tsv")
    parser.add_argument("--list", action="store_true", help="only print the jobs")
    args = parser.parse_intermixed_args()
    began, known, is_quick = time.monotonic(), all_jobs(args.control), args.names[:1] == ["quick"]
    jobs = quick_jobs(known, args.names[1:], args.since) if is_quick else select(known, args.names)
    if args.list:
        print(*(f"{job.kind.value:10}{job.name}" for job in jobs), sep="\n")
        return 0
    print(f"{len(jobs)} jobs on {len(CORES)} cores.", flush=True)
    run_with_ctest(jobs, divide_cores(jobs))
    if args.save_costs:
        save_costs(jobs, known)
    write_times(known + [job for job in jobs if job not in known])
    if is_quick:
        print(LEFT_OUT_BY_QUICK)
    return 0 if summarize(jobs, time.monotonic() - began) else 1


if __name__ == "__main__":
    sys.exit(main())
