#!/usr/bin/python3
"""`info` dates a file of kept rows alone from its first kept step, though it gives the length of the whole run.

Trigger: a job saves for 7 s and is killed with its last rows kept. `close` gets only those. With CONTROL=1 it gets
the stores' folders too.
"""
import re
import time

from lib.stores import CONTROL, main


def case(laggard):
    rows, _ = laggard.killed_job_with_rows("a", laggard.build_program(), hold=600, steps=700)
    data = [word for index in range(3) for word in ("--data", f"a/WORK/store{index}")] * CONTROL
    laggard("close", "tide", *data, "--rows", rows, "--out", "tide.lag", must=True)
    line = re.search(r"^Time +(.*), (.*) to (.*)$", laggard("info", "tide.lag", must=True).stdout, re.MULTILINE)
    began, ended = (time.mktime(time.strptime(date, "%Y-%m-%d %H:%M:%S")) for date in line.groups()[1:])
    seconds = sum(window["wall_ns"] for window in laggard.windows("tide.lag")) / 1e9
    return abs(ended - began - seconds) < 2, f"expected dates that are {seconds:.1f} s apart; came {line[0]}"


main(case)
