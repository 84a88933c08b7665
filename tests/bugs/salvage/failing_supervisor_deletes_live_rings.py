#!/usr/bin/python3
"""A supervisor that meets a passing error deletes the rings of the running ranks, and `run` says that none
recorded.

Trigger: --ports names a range that other jobs on the node have nearly used up, as four jobs of an array with 64
ports do. Here all but one are taken for the first two seconds of a six-second run. By reading, any other exception
in the supervisor does the same, such as a thread that cannot start.
CONTROL=1 leaves two ports free in those seconds, so that the supervisor starts, and its roles wait for theirs.
"""
import socket
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    taken = [socket.create_server(("127.0.0.1", port)) for port in range(7002 if CONTROL else 7001, 7064)]
    job = site.start("$L run --out t.lag --ports 7000-7063 -- ./stepper 200 30")
    time.sleep(2)
    for port in taken:
        port.close()
    need(job.wait(80) == 0, "the program failed")
    print(Path("said").read_text())
    saved = site.saved("t.lag")
    return saved == 200, f"expected a trace of 200 steps; came {saved if Path('t.lag').exists() else 'no trace'}"


main(scenario)
