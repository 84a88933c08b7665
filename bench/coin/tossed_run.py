"""Runs a program with the coins, and gathers when its steps began and when the tracer did something."""

import collections
import contextlib
import json
import os
import re
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from timed_programs import HERE, Program

Array = NDArray[np.float64]

CORES = len(os.sched_getaffinity(0))


@dataclass
class Trial:
    """Times are seconds of the calendar, since the beat `first_beat`."""
    first_beat: int
    begins: Array  # Of each step, as the mean of the ranks.
    cycle: int
    toss_from: int
    slices: dict[str, Array]  # By role: when one of its threads got a core, and when it left it.
    samples: Array
    looks: Array  # One for each process that the naming thread looked at.


def roles_of_threads(pid: int) -> dict[int, str]:
    """Of the tracer's processes at and below `pid`."""
    roles = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError, IndexError):
            if (task / "comm").read_text() == "laggard\n":
                role = (task / "cmdline").read_text().split("\0")[1]
                roles[int(task.name)] = "naming" if role == "agent" and int(task.name) != pid else role
            for child in (task / "children").read_text().split():
                roles |= roles_of_threads(int(child))
    return roles


def slices_of(roles: dict[int, str], origin: float) -> dict[str, Array]:
    script = subprocess.check_output(["perf", "script", "--show-switch-events", "-F", "comm,tid,time"], text=True)
    slices, since = collections.defaultdict(list), {}
    for thread, at, way in re.findall(r"^\s*laggard\s+(\d+)\s+([\d.]+): PERF_RECORD_SWITCH (IN|OUT)", script, re.M):
        if way == "IN":
            since[thread] = float(at) - origin
        elif thread in since:
            slices[roles.get(int(thread), "passing")].append((since.pop(thread), float(at) - origin))
    return {role: np.array(own) for role, own in sorted(slices.items())}


def run_trial(program: Program, toss_from: int, laggard: Path | None, peer: str, planted: float) -> Trial:
    """In the working folder. Without `laggard` it is untraced, or has the library `peer` preloaded."""
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", HERE / "steps.c", "-o", "steps.so", f"-DSTEP={program.step}",
                    f"-DSTEP_CALLS={program.step_calls}", f"-DTOSS_FROM={toss_from}", f"-DPLANTED={planted}",
                    *["-DSTEP_IS_OF_MPI"] * program.step.startswith("MPI_")], check=True)
    tracer = [str(laggard), "run", "--out", "t.lag", "--work-dir", "work", "--"] if laggard else []
    cores = [",".join(map(str, own)) for own in np.reshape(sorted(os.sched_getaffinity(0)), (-1, program.threads))]
    Path("rank").write_text(f"""cores=({" ".join(cores)})
LD_PRELOAD="$PWD/steps.so {peer} $LD_PRELOAD" exec taskset -c ${{cores[OMPI_COMM_WORLD_RANK]}} "$@"
""")
    command = ["perf", "record", "-qNB", "-e", "dummy", "--switch-events", "-k", "realtime", "--", *tracer,
               "mpirun.openmpi", "--allow-run-as-root", "--bind-to", "none", "-n", str(len(cores)), "bash", "rank",
               *program.command]
    settings = {"LAGGARD_BEAT_COIN": "1", "SPDLOG_LEVEL": "trace", "OMP_NUM_THREADS": str(program.threads)}
    with open("output", "w") as output, subprocess.Popen(command, env=os.environ | settings, stdout=output,
                                                         stderr=output) as process:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(5)
        roles = roles_of_threads(process.pid)
    if process.returncode != 0:
        raise SystemExit(Path("output").read_text()[-2000:])
    if laggard:
        info = json.loads(subprocess.check_output([laggard, "info", "t.lag", "--json"]))
        if not info["steps"] or info["gap_steps"]:
            raise SystemExit("the run was not traced in full")

    logs = [np.fromfile(file, np.int64) for file in Path().glob("*.steps")]
    steps = min(map(len, logs))
    first_beat = int(logs[0][0]) // 1_280_000_000
    origin_ns = first_beat * 1_280_000_000
    begins = np.mean([(log[:steps] - origin_ns) / 1e9 for log in logs], axis=0)
    said = "".join(file.read_text() for file in Path("work").rglob("agent*.log"))
    behind_ns = origin_ns - (time.time_ns() - time.monotonic_ns())
    samples, looks = ((np.array(re.findall(rf"{what} at (\d+)", said), np.int64) - behind_ns) / 1e9
                      for what in ("sample", "look"))
    return Trial(first_beat, begins, program.cycle, toss_from, slices_of(roles, origin_ns / 1e9), samples, looks)
