"""The list of all that CI does."""

import subprocess
from pathlib import Path

from kinds import CORES, SOURCE, Job, Kind

PYTHON = "/usr/bin/python3"
WRAPPERS = "bindings/mpi/wrappers.cc"
WRAPPER_SHARDS = 16
# A suite's worker keeps about half a core busy, and two suites run side by side beside the sleepers.
WORKERS = max(2, len(CORES) // 4)
# A sanitized program is several times slower and has the same deadlines, so a worker gets a core and a half.
SANITIZED_WORKERS = max(2, len(CORES) * 2 // 3)
PRODUCT, SANITIZED, PREVIOUS_RELEASE = "build/product", "build/sanitized", "build/previous-release"


def lines_of(*command: str) -> list[str]:
    return subprocess.check_output(command, cwd=SOURCE, text=True).splitlines()


def builds() -> list[Job]:
    def build(name: str, *command: str, kind: Kind = Kind.BUILD, needs: tuple[str, ...] = ()) -> Job:
        launchers = [f"CMAKE_{language}_COMPILER_LAUNCHER={SOURCE}/.ci/cached" for language in ("C", "CXX")]
        return Job(name, kind, ["env", *launchers, *command], list(needs))

    return [
        build(PRODUCT, "make", "build-tests"),
        build(SANITIZED, "make", "build-sanitized"),
        build("build/conda", "make", "conda-packages", kind=Kind.FILLER),
        build("build/lint", "make", "tidy-folder", kind=Kind.FILLER),
        build("build/tarball", "make", "build-portable", needs=("build/conda",)),
        build("build/aarch64", "make", "build-aarch64"),
        build(PREVIOUS_RELEASE, "tests/previous_release.sh"),
        # Nearly all of its time goes into four builds. Their tests time nothing, and run every time.
        build("golden", "make", "golden"),
    ]


def suites() -> list[Job]:
    def suite(target: str, folder: str, needs: list[str], kind: Kind = Kind.SUITE) -> Job:
        jobs, workers = (len(CORES), SANITIZED_WORKERS) if kind is Kind.SANITIZED else (WORKERS, WORKERS)
        return Job(target, kind, ["make", target, f"JOBS={jobs}", f"WORKERS={workers}"], needs,
                   results=SOURCE / folder / "results")

    return [
        suite("test", "build", [PRODUCT, "build/conda"]),
        suite("sanitize", "build-sanitize", [SANITIZED], Kind.SANITIZED),
        suite("portable", "build-tarball", [PRODUCT, "build/tarball", "build/aarch64"]),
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
        needs = [PRODUCT, PREVIOUS_RELEASE] if "LAGGARD_PREVIOUS" in text else [PRODUCT]
        kind = Kind.TIMED if cores == "own" else Kind.SLEEPER
        return Job(f"bugs/{name}", kind, [*runner, Path(name).name], needs)

    return [script(*line.split()) for line in lines_of(*runner, "--list")]


def all_jobs(as_controls: bool) -> list[Job]:
    return [*builds(), *suites(), *linters(), *fault_scenarios(), *bug_scripts(as_controls)]
