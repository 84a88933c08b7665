"""Scenarios at 32,768 ranks and one step a second. Unlike the others, they judge times and memory."""

from functools import partial

import faults
from applications import FullRun

RESUME_SECONDS = 5
MEMORY_MB = {"aggregator": 1000, "store": 200, "agent": 100}
OUTAGE_SECONDS = 300
# Eight times what each aggregator needs.
SLOW_MBIT_PER_SECOND = 100
BLOCK_STEPS = 64  # The default.
ONE_NODE = {"kill": faults.killed, "pause": faults.paused, "cut": faults.cut_off}


def victims(trial, run):
    """Looks up each node when it is its turn."""
    yield "root", run.root()
    for aggregator in run.others():
        inner = run.aggregators.index(aggregator) in run.status()["inner_node_aggregators"]
        yield "inner aggregator" if inner else "leaf aggregator", aggregator
    yield "store", trial.draw.choice(trial.stores)
    yield "agent", run.agents[-1]


def one_node(fault, trial):
    """Each node fails half a second before a block's last row, when there is most to send again."""
    run = FullRun(trial, trial.draw, steps=6 * BLOCK_STEPS + 40, block_steps=BLOCK_STEPS, ring_rows=192)
    turns = victims(trial, run)
    for end in range(BLOCK_STEPS, run.steps, BLOCK_STEPS):
        run.sleep_until_step(end - 10)
        name, victim = next(turns)
        run.sleep_until_step(end - 0.5)
        trial.require(run.step_now() == end - 1, f"slow: no recovery before the turn of the {name}")
        trial.journal.add("fault", what=name, process=victim.name)
        with fault(trial, victim):
            if name != "agent":
                trial.time_until_saved(run, end - 1, name)
            run.sleep_until_step(end + 10)
        trial.journal.add("healed", what=name)
        if name == "agent":
            trial.time_until_saved(run, end - 1, "healing: agent")
    hit = {recovery["after"] for recovery in trial.recoveries}
    trial.require({"inner aggregator", "leaf aggregator"} <= hit, f"harness: the faults hit only {hit}")


def slow_links(trial):
    """Sending a block again takes longer than any of the tree's timeouts, which must not start it once more."""
    run = FullRun(trial, trial.draw, steps=6 * BLOCK_STEPS + 40, block_steps=BLOCK_STEPS, ring_rows=512)
    for aggregator in run.aggregators:
        trial.network.throttle(aggregator.host, SLOW_MBIT_PER_SECOND)
    for block, name, fault, pick in [(1, "aggregator killed", faults.killed, lambda: run.others()[0]),
                                     (3, "root killed", faults.killed, run.root),
                                     (5, "aggregator flapping", faults.flapping, lambda: run.others()[0])]:
        run.sleep_until_step(block * BLOCK_STEPS - 0.5)
        trial.journal.add("fault", what=name)
        with fault(trial, pick()):
            trial.time_until_saved(run, block * BLOCK_STEPS - 1, f"slow links: {name}")
        trial.journal.add("healed", what=name)


def outage(fault, trial):
    run = FullRun(trial, trial.draw, steps=OUTAGE_SECONDS + 150, block_steps=BLOCK_STEPS, ring_rows=512)
    run.sleep_until_step(90)
    trial.journal.add("fault", what="five minutes")
    with fault(trial, run):
        trial.sleep(OUTAGE_SECONDS)
    trial.journal.add("healed", what="five minutes")
    catch_up(trial, run)


def catch_up(trial, run):
    first, last = run.progress()[1], run.step_now() - 2 * run.block_steps
    trial.time_until_saved(run, first, "healing: first block")
    trial.time_until_saved(run, last, "healing: the rest of the backlog")


def all_aggregators(trial, run):
    return faults.killed(trial, *run.aggregators)


def two_stores(trial, run):
    return faults.without_quorum(trial, faults.cut_off(trial, *trial.stores[:2]))


def longer_than_rings(trial):
    """First all aggregators are out, so that recorders drop rows. Then one agent is, which costs no more."""
    run = FullRun(trial, trial.draw, steps=400, block_steps=16, ring_rows=96)
    run.sleep_until_step(40)
    run.excuse(["ring_full"], first_step=run.progress()[1] + 96)
    trial.endure("all aggregators", all_aggregators(trial, run), 130)
    agent = trial.draw.choice(run.agents)
    with faults.cut_off(trial, agent):
        trial.sleep(130)
        trial.require(run.progress()[1] == run.progress()[0], "needless gap: rows that the rings hold were given up")
    trial.heal("an agent")


def past_limits(trial):
    for recovery in trial.recoveries:
        # One that flaps is timed from a second before its first pause.
        is_timed = not recovery["after"].startswith("healing") and not recovery["after"].endswith("flapping")
        if is_timed and recovery["seconds"] > RESUME_SECONDS:
            yield f"slow: saving resumed {recovery['seconds']} s after the fault of the {recovery['after']}"
    for role, mb in trial.peak_memory_mb().items():
        if mb > MEMORY_MB[role]:
            yield f"memory: one {role} took {mb} MB"


SCENARIOS = {
    **{f"full_{name}": partial(one_node, fault) for name, fault in ONE_NODE.items()},
    "full_slow_links": slow_links,
    "full_no_aggregators": partial(outage, all_aggregators),
    "full_two_stores": partial(outage, two_stores),
    "full_longer_than_rings": longer_than_rings,
}
