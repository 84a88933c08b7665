"""What a job of CI is, and how a machine's cores are divided among jobs."""

import enum
import os
from dataclasses import dataclass, field
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent
FOLDER = SOURCE / "build-ci"
# This file appears when no test is left, so that computation may take all cores.
TESTS_ARE_OVER = FOLDER / "tests-are-over"
CORES = sorted(os.sched_getaffinity(0))
SANITIZED_CORES = CORES[:max(2, len(CORES) * 3 // 8)]
LINTERS_CORES = CORES[len(SANITIZED_CORES):] or CORES
# The timed scripts are written for two ranks with a core each, and one more core for the tracer.
CORES_OF_A_LANE = 3


class Kind(enum.Enum):
    FIRST = "first"          # A build that tests need. It has all cores.
    TIMED = "timed"          # It times real programs, and has a lane of cores to itself.
    SLEEPER = "sleeper"      # It mostly waits, and shares the other cores with as many as its load allows.
    SUITE = "suite"          # A runner with workers of its own, on the shared cores.
    SANITIZED = "sanitized"  # A suite whose programs are several times slower. It has cores of its own.
    BUILD = "build"          # Computation with many processes, on the cores that the sanitized suite leaves.
    FILLER = "filler"        # The same, with one process.


# A stage begins when the one before it has ended. So tests meet the same load, whether or not there was much to build.
STAGES = [(Kind.FIRST,), (Kind.TIMED, Kind.SLEEPER, Kind.SUITE), (Kind.SANITIZED, Kind.BUILD, Kind.FILLER)]


@dataclass
class Job:
    name: str
    kind: Kind
    command: list[str]
    needs: list[str] = field(default_factory=list)  # Jobs that must pass first.
    after: list[str] = field(default_factory=list)  # Jobs that must end first, if they run at all.
    results: Path | None = None  # A folder where the command leaves its own tests' results, as JUnit files.


def log_of(name: str) -> Path:
    return FOLDER / "logs" / f"{name}.log"


def processor_time_of(name: str) -> Path:
    return log_of(name).with_suffix(".cpu")


@dataclass(frozen=True)
class Cores:
    lanes: list[list[int]]
    shared: list[int]

    @staticmethod
    def with_lanes(count: int) -> "Cores":
        """A machine that is too small for a lane gets none, and runs each timed job while nothing else runs."""
        count = min(count, (len(CORES) - 1) // CORES_OF_A_LANE)
        lanes = [CORES[-CORES_OF_A_LANE * (lane + 1):][:CORES_OF_A_LANE] for lane in range(count)]
        return Cores(lanes, CORES[:len(CORES) - CORES_OF_A_LANE * count])
