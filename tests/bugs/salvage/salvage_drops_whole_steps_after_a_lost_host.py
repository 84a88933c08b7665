#!/usr/bin/python3
"""A lost host whose rank had finished takes the whole rest of the run with it, though every later row is on disk.

Rank 2 finishes after step 799, some hundred steps ahead of the others, and the trace saves that end. Its host is lost
2.5 s later, before its agent has sealed. So its last 200 steps or so are rightly a gap. Steps 800-1599 need only ranks
0 and 1, whose rows `run` keeps in `RUN.JOB.rows`. Yet all of them become a `missing` gap, which names the sound ranks
too. The `close` that `run` prints gives the same.

Promises: D1 and the definition of a whole window (a known end makes no later gap), T13, L8, T6.
Trigger: one host is lost between its ranks' end and their seal, over two blocks ahead of the rest. CONTROL=1 loses it
after 10 s.
Cause: once its root had given up on a host, salvage saved all later blocks in one go, without giving the leaves their
    rows.
"""
import re
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until
from lib.orders import gaps_in, lose, start_job


def scenario(site):
    job = start_job(site, [("n0", "r:2 s:20:1600"), ("n1", "r:2 s:20:1600"), ("n2", "r:2 s:20:300 s:4:500 t:finished")])
    need(until(Path("finished").exists, 40), "the job did not run")
    time.sleep(10 if CONTROL else 2.5)
    lose(site, "n2")
    job.wait(90)
    advice = re.search(r"laggard (close .*) --out", Path("said").read_text())
    if advice:
        site.sh(f"$L {re.sub(r' --rows /(run|dev)/[^ ]*', '', advice[1])} --out closed.lag")
    windows = site.windows("closed.lag") or site.windows("t.lag")
    need(windows and all(window.get("cut", "steps") == "steps" for window in windows), "there is no trace in steps")
    print("read from", "close" if Path("closed.lag").exists() else "run")
    saved = sum(w["steps"] for w in windows if w["state"] == "saved" and w["first_step"] >= 800)
    return saved == 800, f"expected steps 800-1599 saved; came {saved} of them, and {gaps_in(windows)}"


main(scenario, hosts=6)
