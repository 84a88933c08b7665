#!/usr/bin/python3
"""Functions that block in one visit of eight to a stretch lose some of their sleep to the functions beside them.

Promise: M8, and a function's time lies within its stated error.
Trigger: plain use: the audit's program 5055. The control is one whose functions are regions of its own.
Cause: peeks began only once a visit was long, so they missed its first function.
"""
# cores: own
import re

from lib.case import SOURCE
from lib.programs import CONTROL, LAGGARD, call, give_up, verdict

done = call([f"{SOURCE}/bench/books/audit.py", LAGGARD, "--seed", "9001" if CONTROL else "5055", "--longest", "5"], 300)
print(done.stdout)
if not (found := re.search(r"([\d.]+)% is misplaced", done.stdout)):
    give_up(done.stderr[-2000:])
verdict(float(found[1]) <= 4 and done.returncode == 0, "at most 4% in a wrong function, within its error", found[0])
