"""Runs one job for CTest, on the cores and at the priority of its kind, with its output in its log.

    on_cores.py NAME KIND CORES COMMAND...

CORES are numbers with commas. A timed job takes those of the lane that CTest has given it instead.
"""

import dataclasses
import json
import os
import re
import resource
import signal
import subprocess
import sys
import time

from kinds import COMPUTATION, SOURCE, Kind, Receipt, log_of, receipt_of

# A long log ends with what went wrong.
MOST_SHOWN_CHARACTERS = 60_000


def main(name: str, kind: Kind, cores: str, command: list[str]) -> int:
    if kind is Kind.TIMED:
        cores = ",".join(re.findall(r"_(\d+)", os.environ["CTEST_RESOURCE_GROUP_0_LANES"]))
    computes, log, began = kind in COMPUTATION, log_of(name), time.time()
    log.parent.mkdir(parents=True, exist_ok=True)
    # Linux shares a core equally among sessions, and priorities count only inside one. So each test gets a session of
    # its own, and all computation stays in CTest's. The output goes to a file, as a stray daemon would hold a pipe.
    with log.open("w") as out:
        child = subprocess.Popen([*(["chrt", "--idle", "0"] if computes else []), "taskset", "-c", cores, *command],
                                 cwd=SOURCE, stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                                 start_new_session=not computes)
    if not computes:
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(number, lambda received, _: os.killpg(child.pid, received))
    failed = child.wait() != 0
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    receipt = Receipt(not failed, began, time.time(), used.ru_utime + used.ru_stime)
    receipt_of(name).write_text(json.dumps(dataclasses.asdict(receipt)))
    if failed:
        print(log.read_text(errors="replace")[-MOST_SHOWN_CHARACTERS:])
    return int(failed)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], Kind(sys.argv[2]), sys.argv[3], sys.argv[4:]))
