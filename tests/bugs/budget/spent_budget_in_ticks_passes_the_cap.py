#!/usr/bin/python3
"""A run in ticks whose budget is spent can end with a trace that is larger than the budget.

Trigger: ticks, and a budget that runs out. Here the run outlasts its plan, and its agent gets SIGTERM now and then.
The excess depends on what the last block left, so RUNS runs go side by side, with budgets 7 bytes apart.
CONTROL=1 has the program's steps.
"""
import signal
import time

from lib.case import records
from lib.cluster import CONTROL, SetUp, main, wait_for

RUNS, SECONDS = 24, 35


def test(lab):
    lab.cluster()
    lab.stores()
    budgets, ranks = {f"r{i}": 4400 + 7 * i for i in range(RUNS)}, []
    for run, budget in budgets.items():
        own = ["--cluster", lab.file, "--run", run, "--aggregators", f"{lab.host(run)}:7100"]
        plan = ["--budget", budget, "--expected-seconds", 1]
        lab.start(f"aggregator-{run}", run, [lab.laggard, "aggregator", *own, "--index", 0, *plan])
        lab.start(f"agent-{run}", run, [lab.laggard, "agent", *own, "--rings", lab.rings(run)])
        windows = {"LAGGARD_WINDOWS": "steps" if CONTROL else "clock", "MORE_REGIONS": "10"}
        lab.launch([(run, f"s:50:{SECONDS * 20}")], windows)
        ranks.append(lab.ranks[0])
    while any(rank.poll() is None for rank in ranks):
        time.sleep(0.6)
        for run in budgets:
            agent = f"agent-{run}"
            lab.signal(agent, signal.SIGTERM) if lab.roles[agent].poll() is None else lab.start(agent)
    for run in budgets:
        lab.kill(f"agent-{run}")
        lab.start(f"agent-{run}")
    if not wait_for(lambda: sum(line["state"] == "ended" for line in lab.lines("runs")) == RUNS, 30, 0.5):
        raise SetUp("the runs did not end")
    over, last_two = [], set()
    for run, budget in budgets.items():
        trace = lab.folder / f"{run}.lag"
        lab.ask("close", run, "--out", trace)
        if "budget is spent" in lab.log(f"aggregator-{run}"):
            last_two.add(sum(56 + manifest + body for _, manifest, body in records(trace)[-2:]))
        if trace.stat().st_size > budget:
            over.append(f"{trace.stat().st_size} of {budget}")
    if not last_two and not CONTROL:
        raise SetUp("no budget was spent")
    print("the last two records took", sorted(last_two))
    return not over, f"expected {RUNS} traces within their budgets; got {len(over)} over: {', '.join(over)}"


main(test)
