#!/usr/bin/python3
"""In ticks, giving back a host during another's outage makes that one's ticks hold twice their time, or none, unmarked.

Promises: B5 (values within 2%, the ten slowest exact), B7, T8.
Trigger: as in drained_host_keeps_ticks_too_short, but h1's rank finishes earlier, so there is no gap. Rank 0 works all
the time. CONTROL=1 leaves h1's agent running.
Cause: advise_on_clock() allows no longer ticks until the leaving host's rows are settled. RowCutter::cut_span drops a
piece only if it is over two ticks long, so each that has doubled once goes whole to the tick in which it begins.
"""
import os
import signal
import subprocess
import time

from lib.cluster import APP, CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    program = lab.compile("app", APP, "-llaggard")
    lab.t0 = time.monotonic() + 1
    for rank, (regions, phases) in enumerate([(37, "n:20:1800"), (0, "n:20:900")]):
        env = {"LAGGARD_RINGS": str(lab.rings(f"h{rank}")), "MORE_REGIONS": str(regions), "LAGGARD_WINDOWS": "clock",
               "LAGGARD_RING_BYTES": "131072"}
        words = [program, str(rank), "2", str(int(lab.t0 * 1e9)), phases]
        lab.ranks[rank] = subprocess.Popen(words, stdout=subprocess.PIPE, env={**os.environ, **env})
    lab.at(11)
    lab.signal("agent-h0", signal.SIGSTOP)
    lab.at(23)
    if not CONTROL:
        lab.stop("agent-h1")
    lab.at(32)
    lab.signal("agent-h0", signal.SIGCONT)
    lab.books()
    lab.await_end()
    work = {line["first_step"]: line["of"].get(0, 0) for line in lab.exact("work")}
    # On a busy machine rank 0 may begin some ticks after the other, but not a second.
    began = min(tick for tick, ns in work.items() if ns)
    lengths = {w["first_step"]: w["wall_ns"] for w in lab.windows()[1:-1]
               if w["state"] == "saved" and (w["first_step"] > began or w["begin_ns"] > 1e9)}
    wrong = [(tick, round(work[tick] / ns, 1)) for tick, ns in lengths.items() if abs(work[tick] / ns - 1) > 0.7]
    return len(wrong) < 3, (
        f"expected rank 0 to fill each saved tick; {len(wrong)} are far off, such as (tick, share) {wrong[:6]}, "
        f"with {len(lab.gaps())} gaps"
    )


main(test)
