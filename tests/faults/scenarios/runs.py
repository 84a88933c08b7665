"""What befalls a run itself: its processes, its budget and its end."""

import os
import shutil
from functools import partial

import faults
from applications import SmallRun
from faults import cut_off, killed, paused, terminated
from trial import SCENARIOS, scenario


@scenario
def dying_processes(trial):
    """One host finishes early and counts as zero. Another dies while its agent and the root are down, and the
    third is traced on alone."""
    run = trial.start_run()
    run.finish_producers(run.producers[1:2], run.step_now() + 80)
    trial.survive("root killed", killed(trial, run.root()))
    run.excuse(["process_died"], run.host_ranks[0])
    with killed(trial, run.agents[0], run.root()):
        trial.sleep(2)
        run.producers[0].kill()
    run.wait_until_saved(run.step_now() + 40)
    with killed(trial, run.agents[0], run.root()):
        pass
    run.wait_until_saved(run.step_now())


def run_without_first_host(trial):
    """Starts a run, and takes a host away with its processes and rings."""
    run = trial.start_run(deadline_seconds=5)
    run.excuse(["missing"], run.host_ranks[0])
    with cut_off(trial, run.agents[0]):
        run.agents[0].kill()  # First, or its word of the deaths could arrive once the link is back.
        run.producers[0].kill()
        shutil.rmtree(run.rings / "host0")
        run.lost_recordings.append(run.recordings[0])
        trial.sleep(2)
    return run


def run_whose_first_host_dies_and_goes(trial):
    """The agent outlives the processes, so its word of their deaths may arrive although their last rows are lost."""
    run = trial.start_run(deadline_seconds=5)
    run.excuse(["missing", "process_died"], run.host_ranks[0])
    with cut_off(trial, run.agents[0]):
        run.producers[0].kill()
        run.agents[0].kill()
        shutil.rmtree(run.rings / "host0")
        trial.sleep(2)
    return run


def lose_host(trial, returns, start=run_without_first_host):
    """The other hosts finish, and the run must end by itself."""
    run = start(trial)
    if returns:
        run.agents[0].start()
    else:
        del run.agents[0]
    run.wait_until_settled(run.step_now())
    with killed(trial, run.root()):
        run.wait_until_settled(run.step_now())


SCENARIOS.update({"host_lost": partial(lose_host, returns=False), "host_rebooted": partial(lose_host, returns=True)})
SCENARIOS.update({
    "host_lost_after_deaths": partial(lose_host, returns=False, start=run_whose_first_host_dies_and_goes),
    "host_rebooted_after_deaths": partial(lose_host, returns=True, start=run_whose_first_host_dies_and_goes)})


def too_many_regions(trial, offset):
    """Two hosts name regions that are too many only together. The smallest are folded, and no step is lost."""
    run = trial.start_run()
    first = run.block_start(run.step_now() + 100) + offset
    for producer in run.producers[:2]:
        run.tell(producer, f"crowd {first}")
    for _ in range(2):
        run.wait_until_saved(max(first, run.step_now()))
        with killed(trial, run.root()):
            pass


SCENARIOS.update({"too_many_regions": partial(too_many_regions, offset=0),
                  "too_many_regions_inside_a_block": partial(too_many_regions, offset=5)})


@scenario
def late_agent(trial):
    """One host is first heard of when its early steps have been given up. Its later ones must be saved."""
    run = SmallRun(trial, trial.draw, deadline_seconds=5)
    run.excuse(["missing"], run.host_ranks[0])
    with killed(trial, run.agents[0]):
        run.wait_until_settled(100)
        with killed(trial, run.root()):
            trial.sleep(3)
    trial.heal("a late agent")


def wrong_clocks(trial, offsets):
    """Wall-clock time orders nothing, so hosts whose clocks are wrong must lose nothing."""
    trial.set_clocks({f"ocean-host{index}": offset for index, offset in enumerate(offsets)})
    run = SmallRun(trial, trial.draw, deadline_seconds=5)
    run.excuse(["missing"], run.host_ranks[0])
    with killed(trial, run.agents[0]):
        run.wait_until_settled(20)
    trial.heal("a late agent")
    for agent in run.agents:
        trial.endure("agent killed", killed(trial, agent), 0)
        trial.survive("root killed", killed(trial, run.root()))
    trial.endure("all killed", killed(trial, *run.agents, *run.aggregators), 0)


SCENARIOS.update({"clock_ahead": partial(wrong_clocks, offsets=[3600, 0, 0]),
                  "clocks_behind": partial(wrong_clocks, offsets=[0, -3600, -7200])})


@scenario
def clocks_of_roots_and_stores(trial):
    """Each aggregator and store has a time of its own, which must not touch leases, deadlines or the budget's pace."""
    hosts = faults.hosts(trial.stores) + [f"ocean-aggregator{index}" for index in range(4)]
    with killed(trial, *trial.stores):
        trial.set_clocks(dict(zip(hosts, trial.draw.sample([-86400, -7200, -3600, -20, 20, 3600, 86400], 7))))
    run = trial.start_run()
    for kind in trial.each_of([killed, paused, cut_off], 2):
        trial.survive(f"root {kind.__name__}", kind(trial, run.root()))
        trial.endure("agent killed", killed(trial, trial.draw.choice(run.agents)), 1)


def relaunch(trial, idle_seconds, head_start_seconds):
    """A killed job is launched again under its old name, with other values. They must not be joined to the old."""
    run = trial.start_run()
    for process in run.aggregators + run.agents + run.producers:
        process.kill()
    shutil.rmtree(run.rings)
    trial.sleep(idle_seconds)
    again = [run.start_producer(f"host{index}", ranks, seed=0, recording=os.devnull)
             for index, ranks in enumerate(run.host_ranks)]
    trial.sleep(head_start_seconds)
    again += [process.start() for process in run.aggregators + run.agents]
    run.expect_end()  # They may refuse.
    trial.sleep(8)
    for process in again:
        process.kill()
    close_killed(trial, run)


SCENARIOS.update({"run_name_reused": partial(relaunch, idle_seconds=0, head_start_seconds=0),
                  "run_name_reused_later": partial(relaunch, idle_seconds=10, head_start_seconds=4)})


@scenario
def ranks_offered_twice(trial):
    """A second launch on another host offers ranks that are taken, with other values. None of those may count."""
    run = trial.start_run()
    intruders = [run.agent("host3").start(), run.start_producer("host3", run.host_ranks[1], seed=0)]
    intruders[0].must_run = False  # It may refuse.
    trial.sleep(3)
    for kind in trial.each_of([killed, paused], 2):
        trial.survive(f"root {kind.__name__}", kind(trial, run.root()))
        trial.endure(f"agent {kind.__name__}", kind(trial, run.agents[1]))
    trial.endure("aggregators and the agent killed", killed(trial, run.agents[1], *run.aggregators))
    for intruder in intruders:
        intruder.kill()


@scenario
def agent_started_twice(trial):
    """An agent that seems dead is started again, and then wakes."""
    run = trial.start_run()
    with paused(trial, run.agents[1]):
        twin = run.agent("host1").start()
        twin.must_run = False  # It may refuse.
        trial.sleep(4)
    trial.heal("two agents on one host")
    trial.survive("root killed", killed(trial, run.root()))
    twin.kill()
    trial.heal("the second agent killed")


@scenario
def roots_with_other_settings(trial):
    """Later roots must follow the header that the first one saved."""
    run = trial.start_run()
    for aggregator in [run.root(), *run.others()]:
        aggregator.words = [word for word in aggregator.words if not str(word).startswith(("--tile", "--fan"))]
        aggregator.words += [f"--tile-ranks={trial.draw.choice([8, 32, 64])}", "--fan-in=4", "--budget=100kB"]
        trial.survive("an aggregator killed", killed(trial, aggregator))
    trial.survive("root killed", killed(trial, run.root()))


@scenario
def sigterm_flushes(trial):
    """The application hangs in the middle of a block that would not be due for an hour."""
    run = trial.start_run(block_steps=64, block_seconds=3600)
    for victims in [lambda: run.agents[:1], lambda: [run.root()], lambda: run.others()[:1],
                    lambda: run.agents + run.aggregators]:
        with run.held(run.producers, run.step_now() + trial.draw.randrange(10, 40)):
            trial.sleep(3)
            with terminated(trial, *victims()):
                run.wait_until_saved(run.recorded_steps() - 1)
        trial.heal("SIGTERM")


@scenario
def roles_return_after_the_end(trial):
    run = trial.start_run()
    sleeper = run.root()
    with paused(trial, sleeper):
        trial.saves_again()
        run.finish()
        run.collect(but=sleeper)
    sleeper.end_cleanly()
    for process in [run.aggregators[0], run.agents[0]]:
        process.start().end_cleanly()


@scenario
def application_killed(trial):
    run = trial.start_run()
    run.excuse(["process_died"])
    with cut_off(trial, run.root()):
        run.expect_end()
        for producer in run.producers:
            producer.kill()
            trial.sleep(trial.draw.uniform(0, 0.3))


@scenario
def faults_at_the_end(trial):
    """The application finishes during a fault. Its last steps and its end must be saved all the same."""
    for index, victims in enumerate([lambda run: [run.root()], lambda run: run.agents[:1], lambda run: run.agents,
                                     lambda run: run.aggregators, lambda run: trial.stores[:2]]):
        run = SmallRun(trial, trial.draw, name=f"ocean{index}")
        run.wait_until_saved(trial.draw.randrange(20, 40))
        with trial.draw.choice([killed, paused, cut_off])(trial, *victims(run)):
            run.finish()
            trial.sleep(trial.draw.choice([1, 12]))
        run.expect_end()
        run.collect()


@scenario
def job_killed_and_closed(trial):
    run = trial.start_run()
    trial.command("close", run.name, "--cluster", run.file, status=1)
    trial.survive("store killed", killed(trial, trial.stores[0]))
    trial.sleep(trial.draw.uniform(0, 2))
    for process in run.aggregators + run.agents + run.producers:
        process.kill()
    with faults.blackout(trial):
        pass
    close_killed(trial, run)


def close_killed(trial, run):
    trial.wait_for_stores()
    trial.wait_until("the run is unfinished", lambda: trial.listing()[3]["state"] == "unfinished", 0.3)
    run.expect_end()
    run.whole = False
    with killed(trial, trial.draw.choice(trial.stores)):
        trial.command("close", run.name, "--cluster", run.file, "--out", run.trace)
    for reader in run.readers:
        reader.end_cleanly()


@scenario
def tight_budget(trial):
    """Roots change while the budget forces wider windows. Only an overrun may cost gaps."""
    planned_steps = 1500
    run = trial.start_run(budget=planned_steps * 250, expected_steps=planned_steps, block_steps=32)
    run.excuse(["budget"], first_step=planned_steps)
    for kind in trial.each_of([killed, paused, cut_off], 3):
        with kind(trial, run.root()):
            run.wait_until_settled(run.step_now())
        trial.sleep(trial.draw.uniform(0, 2))
    run.sleep_until_step(planned_steps)
    run.finish()
    run.collect()
    trial.require('"widened_steps":0,' not in trial.command("info", run.trace, "--json"), "harness: a loose budget")


@scenario
def short_blocks_in_a_tight_budget(trial):
    """SIGTERM closes blocks of a few steps, which cost more than their share of the budget. They must be no gaps."""
    run = trial.start_run(budget=SmallRun.MOST_STEPS * 60, block_steps=32)
    for process in trial.each_of([run.agents[0], run.aggregators[0]], 4):
        run.wait_until_settled(run.progress()[1])
        with faults.terminated(trial, process):
            pass
        run.wait_until_settled(run.step_now())


@scenario
def budget_overrun(trial):
    """The run is ten times as long as planned, and roots change before and after the budget is spent."""
    planned_steps = 150
    run = trial.start_run(budget=planned_steps * 600, expected_steps=planned_steps, block_steps=32)
    run.excuse(["budget"], first_step=planned_steps)
    for turn in range(1, 10):
        with killed(trial, run.root()):
            run.sleep_until_step(turn * planned_steps + trial.draw.randrange(planned_steps))
        trial.sleep(2)
