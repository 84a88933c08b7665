#!/usr/bin/python3
"""If a host's agent starts late, its ranks' long ticks are shifted by up to a tick, and hold more or less than fits.

Promises: T1 (roles start in any order), T10 (hosts' ticks agree within about 20 ms), B5 (values within 2%, the ten
slowest exact), B7.
Trigger: two equal ranks work all the time, in ticks. Host h1's agent starts 25 s after them, so ticks have doubled.
FULL=1 has the usual rings, and 100 s. CONTROL=1 starts that agent in time and pauses it for as long.
Cause: until its agent's first look a ring has no `base_ns`, so its pieces end on multiples of its own clock, not the
run's. RowCutter::cut_span gives a piece to the tick in which it begins, and accepts any that is under two ticks long.
"""
import os
import signal

from lib.cluster import CONTROL, main

AWAY, RING = (100, {}) if os.environ.get("FULL") else (25, {"LAGGARD_RING_BYTES": "100000"})


def test(lab):
    lab.cluster()
    lab.roles_for("h0", *["h1"] * CONTROL)
    env = {"LAGGARD_WINDOWS": "clock", "MORE_REGIONS": "37", **RING}
    lab.launch([(host, f"n:10:{(AWAY + 2) * 100}") for host in ("h0", "h1")], env)
    lab.at(2)
    if CONTROL:
        lab.signal("agent-h1", signal.SIGSTOP)
    lab.at(AWAY)
    lab.signal("agent-h1", signal.SIGCONT) if CONTROL else lab.agent("h1")
    lab.books()
    lab.await_end()
    ticks = lab.exact("work")
    worst = max(ticks, key=lambda tick: abs(tick["of"].get(0, 0) - tick["of"].get(1, 0)))
    seconds = [worst["of"].get(rank, 0) / 1e9 for rank in range(2)]
    return (
        abs(seconds[0] - seconds[1]) < 0.1,
        f"expected equal work in every tick; got {seconds[0]:.2f} s and {seconds[1]:.2f} s in tick "
        f"{worst['first_step']}, and {len(lab.gaps())} gaps",
    )


main(test)
