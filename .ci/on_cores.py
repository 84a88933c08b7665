"""Runs one job for CTest, on the cores and at the priority of its kind, with its output in its log.

    on_cores.py NAME KIND CORES COMMAND...

CORES are numbers with commas. A timed job takes those of the lane that CTest has given it instead.
"""

import contextlib
import os
import re
import resource
import signal
import subprocess
import sys

import psutil
from kinds import CORES, SOURCE, TESTS_ARE_OVER, Kind, log_of, processor_time_of

COMPUTATION = (Kind.FIRST, Kind.BUILD, Kind.FILLER)
# A long log ends with what went wrong.
MOST_SHOWN_CHARACTERS = 60_000


def spread_over_all_cores() -> None:
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.cpu_affinity(CORES)


def wait_for_computation(child: "subprocess.Popen[bytes]") -> None:
    while child.returncode is None and not TESTS_ARE_OVER.exists():
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(1)
    spread_over_all_cores()


def main(name: str, kind: Kind, cores: str, command: list[str]) -> int:
    if kind is Kind.TIMED:
        cores = ",".join(re.findall(r"_(\d+)", os.environ["CTEST_RESOURCE_GROUP_0_LANES"]))
    computes = kind in COMPUTATION
    if computes and TESTS_ARE_OVER.exists():
        cores = ",".join(map(str, CORES))
    log = log_of(name)
    log.parent.mkdir(parents=True, exist_ok=True)
    # Linux shares a core equally among sessions, and priorities count only inside one. So each test gets a session of
    # its own, and all computation stays in CTest's. The output goes to a file, as a stray daemon would hold a pipe.
    with log.open("w") as out:
        child = subprocess.Popen([*(["chrt", "--idle", "0"] if computes else []), "taskset", "-c", cores, *command],
                                 cwd=SOURCE, stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                                 start_new_session=not computes)
    if computes:
        wait_for_computation(child)
    else:
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(number, lambda received, _: os.killpg(child.pid, received))
    failed = child.wait() != 0
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    processor_time_of(name).write_text(f"{used.ru_utime + used.ru_stime:.1f}")
    if failed:
        print(log.read_text(errors="replace")[-MOST_SHOWN_CHARACTERS:])
    return int(failed)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], Kind(sys.argv[2]), sys.argv[3], sys.argv[4:]))
