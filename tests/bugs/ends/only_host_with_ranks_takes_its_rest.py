#!/usr/bin/python3
"""If all ranks are on one host, its loss takes up to 10 s of steps with it, or all of a run that has ended no step,
though the aggregators and the stores are on other hosts.

Promises: a lost host takes the steps since the last look with it, 1.28 s at most (docs/cluster.md#the-beat). While a
run waits for a step, a lost host takes no more than its last seconds (docs/windows.md#when-the-clock-takes-over).

Trigger: two runs have all their ranks on one host, which is lost after 25 s. One has 64 ranks and rests, and the
other marks no step. The aggregators are then stopped. In the control, each run's last rank is on a second host.

Cause: `Agent::has_other_hosts` asks only whether there are ranks elsewhere. Without any, the agent sends neither its
rows on each beat of a rest nor the ticks of the standby.
"""
import os
import subprocess
import time

from lib.cluster import APP, CONTROL, main

LOST_AT = 25
# Long beats lie at multiples of 10.24 s on the calendar. The host is lost 8 s after one.
LONG_BEAT, AFTER = 10.24, 8
RUNS = {"steps": (64, "s:800:100"), "stepless": (2, "n:100:800")}


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.stores()
    program = lab.compile("app", APP, "-llaggard")
    lab.t0 = time.monotonic() + 2 + (AFTER - time.time() - 2 - LOST_AT) % LONG_BEAT
    doomed = []
    for port, (run, (ranks, phases)) in enumerate(RUNS.items(), 7100):
        own = ["--cluster", lab.file, "--run", run, "--aggregators", f"{lab.host('a0')}:{port}"]
        lab.start(run, "a0", [lab.laggard, "aggregator", *own, "--index", 0])
        hosts = ["h0"] * (ranks - 1) + ["h1" if CONTROL else "h0"]
        for host in set(hosts):
            lab.start(host + run, host, [lab.laggard, "agent", *own, "--rings", lab.rings(host + run), "--host", host])
        doomed.append(lab.roles["h0" + run])
        for rank, host in enumerate(hosts):
            process = subprocess.Popen([program, str(rank), str(ranks), str(int(lab.t0 * 1e9)), phases],
                                       env={**os.environ, "LAGGARD_RINGS": str(lab.rings(host + run))})
            doomed += [process] * (host == "h0")
    lab.at(LOST_AT)
    lab.cut("h0", None)
    for process in doomed:
        process.kill()
    lab.at(LOST_AT + 12)
    for run in RUNS:
        lab.roles[run].terminate()
    saved = {}
    for run in RUNS:
        lab.roles[run].wait()
        saved[run] = round(sum(w["wall_ns"] for w in lab.lines("windows", run) if w["state"] == "saved") / 1e9, 1)
    return min(saved.values()) >= LOST_AT - 4, f"expected all but the last seconds of {LOST_AT}; came {saved}"


main(test)
