"""What a job of CI is, and how a machine's cores are divided among jobs."""

import enum
import os
from dataclasses import dataclass, field
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent
FOLDER = SOURCE / "build-ci"
CORES = sorted(os.sched_getaffinity(0))
# The timed scripts are written for two ranks with a core each, and one more core for the tracer.
CORES_OF_A_LANE = 3


class Kind(enum.Enum):
    BUILD = "build"          # Computation with many processes, on all cores and at idle priority.
    FILLER = "filler"        # The same, with one process.
    TIMED = "timed"          # It times real programs, and has a lane of cores to itself.
    SLEEPER = "sleeper"      # It mostly waits, and shares the other cores with as many as its load allows.
    SUITE = "suite"          # A runner with workers of its own, on the shared cores.
    SANITIZED = "sanitized"  # A suite whose programs are several times slower. It has the machine to itself.


COMPUTATION = (Kind.BUILD, Kind.FILLER)
# A stage begins when the one before it has ended. So tests meet the same load, whether or not there was much to build.
STAGES = {"builds and linters": COMPUTATION, "tests": (Kind.TIMED, Kind.SLEEPER, Kind.SUITE),
          "sanitized tests": (Kind.SANITIZED,)}


@dataclass
class Job:
    name: str
    kind: Kind
    command: list[str]
    needs: list[str] = field(default_factory=list)  # Jobs that must pass first.
    after: list[str] = field(default_factory=list)  # Jobs that must end first.
    results: Path | None = None  # A folder where the command leaves its own tests' results, as JUnit files.


def log_of(name: str) -> Path:
    return FOLDER / "logs" / f"{name}.log"


@dataclass
class Receipt:
    """What a job leaves beside its log when it ends. So an interrupted run still knows all that it has measured."""
    passed: bool
    began: float
    ended: float
    processor_seconds: float


def receipt_of(name: str) -> Path:
    return FOLDER / "logs" / f"{name}.json"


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
