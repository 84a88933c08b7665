"""The list of all that CI does."""

import re
import subprocess
import tomllib
from pathlib import Path

from kinds import CORES, FOLDER, SANITIZED_CORES, SOURCE, Job, Kind

PYTHON = "/usr/bin/python3"
WRAPPERS = "bindings/mpi/wrappers.cc"
WRAPPER_SHARDS = 16
# A suite's worker keeps about half a core busy, and two suites run side by side beside the sleepers.
WORKERS = max(2, len(CORES) // 4)
PARTS: dict[str, dict[str, list[str]]] = tomllib.loads((SOURCE / ".ci" / "parts.toml").read_text())
PRODUCT, SANITIZED = "build/product", "build/sanitized"


def lines_of(*command: str) -> list[str]:
    return subprocess.check_output(command, cwd=SOURCE, text=True).splitlines()


def builds() -> list[Job]:
    return [
        Job(PRODUCT, Kind.FIRST, ["make", "build-tests"]),
        Job(SANITIZED, Kind.FIRST, ["make", "build-sanitized"]),
        Job("build/conda", Kind.FIRST, ["make", "conda-packages"]),
        Job("build/lint", Kind.FIRST, ["make", "tidy-folder"]),
        Job("build/tarball", Kind.FIRST, ["make", "build-portable"], needs=["build/conda"]),
        Job("build/aarch64", Kind.FIRST, ["make", "build-aarch64"]),
        *(Job(f"build/release-{release}", Kind.FIRST, ["tests/releases.sh", release])
          for release in lines_of("tests/releases.sh", "--list")),
    ]


def suites() -> list[Job]:
    def suite(target: str, folder: str, needs: list[str], kind: Kind = Kind.SUITE) -> Job:
        jobs = len(SANITIZED_CORES) if kind is Kind.SANITIZED else WORKERS
        return Job(target, kind, ["make", target, f"JOBS={jobs}", f"WORKERS={WORKERS}"], needs,
                   results=SOURCE / folder / "results")

    return [
        suite("test", "build", [PRODUCT]),
        suite("sanitize", "build-sanitize", [SANITIZED], Kind.SANITIZED),
        suite("portable", "build-tarball", [PRODUCT, "build/tarball", "build/aarch64"]),
        Job("golden", Kind.BUILD, ["make", "golden"]),
    ]


def linters() -> list[Job]:
    def tidy(name: str, path: str, *variables: str) -> Job:
        return Job(f"tidy/{name}", Kind.FILLER, ["env", *variables, ".ci/tidy", "build-lint", path], ["build/lint"])

    return [
        Job("style", Kind.FILLER, ["make", "style"]),
        *(tidy(path, path) for path in lines_of("git", "ls-files", "*.c", "*.cc") if path != WRAPPERS),
        *(tidy(f"{WRAPPERS}/{shard}", WRAPPERS, f"SHARD={shard}/{WRAPPER_SHARDS}") for shard in range(WRAPPER_SHARDS)),
    ]


def fault_scenarios() -> list[Job]:
    runner = [PYTHON, "-B", "tests/faults/run.py"]
    return [Job(f"faults/{name}", Kind.SLEEPER, [*runner, name], [PRODUCT]) for name in lines_of(*runner, "--list")]


def bug_scripts(as_controls: bool) -> list[Job]:
    runner = [PYTHON, "-B", "tests/bugs/run.py", "--jobs=1", *(["--control"] if as_controls else [])]

    def script(name: str, cores: str) -> Job:
        text = Path(SOURCE, "tests/bugs", f"{name}.py").read_text()
        releases = [f"build/release-{major}.{minor}" for major, minor in re.findall(r"LAGGARD_(\d+)_(\d+)", text)]
        kind = Kind.TIMED if cores == "own" else Kind.SLEEPER
        return Job(f"bugs/{name}", kind, [*runner, Path(name).name], [PRODUCT, *sorted(set(releases))])

    return [script(*line.split()) for line in lines_of(*runner, "--list")]


def all_jobs(as_controls: bool) -> list[Job]:
    return [*builds(), *suites(), *linters(), *fault_scenarios(), *bug_scripts(as_controls)]


def suites_of_part(part: str) -> list[Job]:
    """What `make test` has of it."""
    def suite(name: str, command: list[str], junit_option: str) -> Job:
        results = FOLDER / "results" / part / name
        return Job(f"{part}/{name}", Kind.SUITE, [*command, junit_option, f"{results}/tests.xml"], [PRODUCT],
                   results=results)

    jobs = [suite(folder, ["ctest", "--test-dir", f"build/{folder}", f"-j{WORKERS}", "--output-on-failure"],
                  "--output-junit") for folder in PARTS[part].get("units", []) if (SOURCE / folder).exists()]
    if files := [str(path) for pattern in PARTS[part].get("files", []) for path in (SOURCE / "tests").glob(pattern)]:
        jobs.append(suite("pytest", [PYTHON, "-m", "pytest", "-q", "--dist=loadgroup", f"-n{WORKERS}", *files],
                          "--junitxml"))
    return jobs
