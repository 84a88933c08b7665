"""Which jobs the names on the command line stand for."""

import sys
import tomllib
from pathlib import Path

from all_jobs import PRODUCT, PYTHON, WORKERS, lines_of
from kinds import COMPUTATION, CORES, FOLDER, SOURCE, Job, Kind
from outcomes import has_failed

PARTS: dict[str, dict[str, list[str]]] = tomllib.loads((SOURCE / ".ci" / "parts.toml").read_text())
QUICK_SEEDS = 320
LEFT_OUT_BY_QUICK = """
The quick tier left out the end-to-end tests, the simulation's named tests and its other seeds, the log's model, the
fault scenarios, the bugs' scripts, the sanitizers, the other compilers and platforms, and clang-tidy on files that only
include a changed header. `.ci/run PART` adds a part's end-to-end tests and scripts, and `.ci/run` runs everything."""


def suite(name: str, command: list[str], junit_option: str) -> Job:
    results = FOLDER / "results" / name
    return Job(name, Kind.SUITE, [*command, junit_option, f"{results}/tests.xml"], [PRODUCT], results=results)


def suites_of_part(part: str) -> list[Job]:
    """What `make test` has of it."""
    ctest, pytest = ["ctest", f"-j{WORKERS}", "--output-on-failure"], [PYTHON, "-m", "pytest", "-q", f"-n{WORKERS}"]
    jobs = [suite(f"{part}/{folder}", [*ctest, "--test-dir", f"build/{folder}"], "--output-junit")
            for folder in PARTS[part].get("units", [])]
    if files := [str(path) for pattern in PARTS[part].get("files", []) for path in (SOURCE / "tests").glob(pattern)]:
        jobs.append(suite(f"{part}/pytest", [*pytest, "--dist=loadgroup", *files], "--junitxml"))
    return jobs


def called(jobs: list[Job], name: str) -> list[Job]:
    """The job of that name, and those below it."""
    return [job for job in jobs if f"{job.name}/".startswith(f"{name.rstrip('/')}/")]


def with_needs(known: list[Job], chosen: list[Job]) -> list[Job]:
    by_name, names = {job.name: job for job in known + chosen}, {job.name for job in chosen}
    while more := {need for name in names for need in by_name[name].needs} - names:
        names |= more
    return [job for job in by_name.values() if job.name in names]


def jobs_of(known: list[Job], name: str) -> list[Job]:
    if name == "compute":
        return [job for job in known if job.kind in COMPUTATION]
    if name in PARTS:
        scripts = [job for folder in PARTS[name].get("bugs", []) for job in jobs_of(known, f"bugs/{folder}")]
        return suites_of_part(name) + scripts
    nameable = known + [job for part in PARTS for job in suites_of_part(part)]
    if name == "failed":
        return [job for job in nameable if has_failed(job)] or sys.exit("No job has failed.")
    return called(nameable, name) or sys.exit(f"There is no job or part called {name}. `.ci/run --list` shows them.")


def select(known: list[Job], names: list[str]) -> list[Job]:
    """The jobs of those names, and what they need. Without names, all."""
    return with_needs(known, [job for name in names for job in jobs_of(known, name)]) if names else known


def quick_jobs(known: list[Job], parts: list[str], since: str) -> list[Job]:
    if unknown := set(parts) - set(PARTS):
        sys.exit(f"There is no part called {', '.join(unknown)}. The parts are {', '.join(PARTS)}.")
    folders = [unit for part in parts for unit in PARTS[part].get("units", []) if unit.startswith("src/")] or ["src"]
    units = ["ctest", "--test-dir", "build", "-L", f"^({'|'.join(folders)})(/|$)", f"-j{len(CORES)}",
             "--no-tests=error", "--output-on-failure"]
    seeds = ["build/simulation", f"--count={QUICK_SEEDS}", f"--jobs={WORKERS}"]
    changed = lines_of("git", "diff", "--name-only", "--merge-base", since, "--", "*.c", "*.cc", "*.h")
    # A header is checked through the source file of its name.
    sources = {Path(path).with_suffix(suffix) for path in changed for suffix in (".c", ".cc")}
    return with_needs(known, [
        suite("quick/units", units, "--output-junit"), Job("quick/seeds", Kind.SUITE, seeds, [PRODUCT]),
        *called(known, "style"), *(job for path in sources for job in called(known, f"tidy/{path}"))])
