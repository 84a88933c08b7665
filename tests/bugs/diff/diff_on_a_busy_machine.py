#!/usr/bin/python3
"""`diff` calls a program slower than itself, if it shared its core in the second run.

This limit is inherent. The script checks that `diff` names the machine's part.
Trigger: a busy loop on the same core. CONTROL=1 has none.
"""
import json
import os
import subprocess

from lib.answers import CONTROL, flowing, laggard, run_unmodified, verdict

core = min(os.sched_getaffinity(0))
BODY = f"""
  unsigned long mask[16] = {{0}}; mask[{core} / 64] = 1UL << {core} % 64;
  extern int sched_setaffinity(int, size_t, void*);
  if (rank == 0) sched_setaffinity(0, sizeof mask, mask);
  for (int step = 0; step < 100; ++step) {{
    for (clock_t end = clock() + CLOCKS_PER_SEC / 100; rank == 0 && clock() < end;) {{}}
    meet(); MPI_Pcontrol(1);
  }}"""
first = run_unmodified(BODY)
loop = subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", ":" if CONTROL else "while :; do :; done"])
try:
    second = run_unmodified(BODY)
finally:
    loop.kill()
told = json.loads(laggard("diff", first, second, "--json").stdout)["verdict"]
if CONTROL:
    verdict(told in ("faster", "slower"), "same or unknown", told)
text = flowing(laggard("diff", first, second).stdout)
verdict(told != "slower" or "kept off its core" not in text, "slower, and a word on the lost core", text[:400])
