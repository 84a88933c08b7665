#!/usr/bin/python3
"""A run in ticks whose budget is spent can end with a trace that is larger than the budget.

Trigger: ticks, and a budget that runs out. Here the run outlasts its plan, and then each tick is a gap with a record
of its own, since the time that its steps add to a region passes the limit.
The excess depends on what the last block left, so RUNS runs go side by side, with budgets 7 bytes apart.
CONTROL=1 has the program's steps.
"""
from lib.case import records
from lib.cluster import CONTROL, SetUp, main, wait_for
from lib.orders import launch

RUNS = 24


def test(lab):
    lab.cluster()
    lab.stores()
    budgets, ranks = {f"r{i}": 4400 + 7 * i for i in range(RUNS)}, []
    for run, budget in budgets.items():
        own = ["--cluster", lab.file, "--run", run, "--aggregators", f"{lab.host(run)}:7100"]
        plan = ["--budget", budget, "--expected-seconds", 1, "--block-steps", 1]
        lab.start(f"aggregator-{run}", run, [lab.laggard, "aggregator", *own, "--index", 0, *plan])
        lab.start(f"agent-{run}", run, [lab.laggard, "agent", *own, "--rings", lab.rings(run)])
        ranks += launch(lab, [(run, f"r:10 s:50:2 a:{2**47 - 10**8} s:4:5000")],
                        {"LAGGARD_WINDOWS": "steps" if CONTROL else "clock"})
    for rank in ranks:
        rank.wait()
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
