#!/usr/bin/python3
"""After two lost disks under live jobs, a store can stay `recovering` for ever, and such a job never saves again.

Promise: docs/stores.md, a second disk is lost: "A job that is still running goes on after an `out_of_reach` gap".
Trigger: sixteen jobs save often. Store 0 is killed, and 3 s later the other two lose their disks. All three start
again. It is a race, which hits some of the jobs. CONTROL=1 loses only one disk.
"""
import shutil

from lib.cluster import CONTROL, main, wait_for

RUNS = [f"r{number}" for number in range(16)]


def test(lab):
    lab.cluster()
    lab.stores()
    ranks = []
    for run in RUNS:
        own = ["--cluster", lab.file, "--run", run, "--aggregators", f"{lab.host(run)}:7100"]
        lab.start(f"aggregator-{run}", run, [lab.laggard, "aggregator", *own, "--index", 0, "--block-steps", 1])
        lab.start(f"agent-{run}", run, [lab.laggard, "agent", *own, "--rings", lab.rings(run)])
    for run in RUNS:
        lab.launch([(run, "s:20:700")])
        ranks.append(lab.ranks[0])
    lab.at(4)
    lab.kill("store0")
    lab.at(7)
    for index in (1, 2):
        lab.kill(f"store{index}")
    for index in (1,) if CONTROL else (1, 2):
        shutil.rmtree(lab.folder / f"data{index}")
    for index in range(3):
        lab.start(f"store{index}")
    for rank in ranks:
        rank.communicate()

    def open_runs():
        return sorted(set(RUNS) - {line.get("run") for line in lab.lines("runs") if line["state"] == "ended"})

    have_ended = wait_for(lambda: not open_runs(), 40, 1)
    stores = [line["state"] for line in lab.lines("runs") if "store" in line]
    return have_ended, f"expected all runs to end; got the open ones {open_runs()}, and the stores {stores}"


main(test)
