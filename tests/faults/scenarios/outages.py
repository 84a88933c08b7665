"""Failures in which no other node can take over."""

from contextlib import ExitStack

import faults
from faults import cut_off, killed, mute, paused, powered_off, terminated, together
from trial import scenario


@scenario
def cold_starts(trial):
    run = trial.start_run()
    for _ in range(3):
        with cut_off(trial, trial.draw.choice(trial.stores)):
            trial.sleep(2)
            trial.saves_again()
            with faults.blackout(trial):
                pass
        trial.heal("blackout with a stale store")
        roles_off = powered_off(trial, *run.aggregators, *run.agents)
        trial.endure("everything off", together(faults.blackout(trial), roles_off))


@scenario
def two_stores_out(trial):
    trial.start_run()
    for kind in trial.each_of([killed, paused, cut_off, mute], 1):
        fault = faults.without_quorum(trial, kind(trial, *trial.draw.sample(trial.stores, 2)))
        trial.endure(f"two stores {kind.__name__}", fault, 13)


@scenario
def all_aggregators_out(trial):
    run = trial.start_run()
    for kind in trial.each_of([killed, paused, cut_off, terminated], 1):
        trial.endure(f"all aggregators {kind.__name__}", kind(trial, *run.aggregators), 13)


@scenario
def all_agents_out(trial):
    run = trial.start_run()
    for kind in trial.each_of([killed, paused, cut_off], 1):
        trial.endure(f"all agents {kind.__name__}", kind(trial, *run.agents), 15)


@scenario
def outages_longer_than_rings(trial):
    run = trial.start_run(ring_rows=200)
    run.excuse(["ring_full"])
    for what, fault in [("aggregators", killed(trial, *run.aggregators)), ("agents", paused(trial, *run.agents)),
                        ("two stores", cut_off(trial, *trial.stores[1:]))]:
        with fault:
            run.wait_for_drops(60)
        trial.heal(f"{what} out for longer than the rings")


@scenario
def agent_out_longer_than_rings(trial):
    run = trial.start_run(ring_rows=400)
    for kind in [killed, cut_off]:
        run.excuse(["ring_full"], first_step=run.progress()[1] + 400)
        with kind(trial, run.agents[0]):
            run.wait_for_drops(20)
            with killed(trial, run.root()):
                trial.sleep(3)
        trial.heal(f"an agent {kind.__name__} for longer than the rings")


def holding(status):
    spans = [text.split("-") for text in status.get("holding_ranks", [])]
    return [rank for span in spans for rank in range(int(span[0]), int(span[-1]) + 1)]


@scenario
def status_names_the_fault(trial):
    run = trial.start_run()

    def says(what, holds):
        trial.wait_until(f"`status` shows {what}", lambda: holds(run.status()), 0.5)

    with ExitStack() as stack:
        # A cut in the middle of a step lets some of the host's rows through, and those ranks hold nothing up.
        last = run.block_start(run.step_now() + 50)
        with run.held(run.producers, last):
            run.wait_until_saved(last - 1)
            stack.enter_context(cut_off(trial, run.agents[0]))
        says("the silent host's ranks", lambda it: holding(it) == run.host_ranks[0] and it["lag_steps"] > 40)
    with run.held(run.producers[:1], run.step_now() + 40):
        says("the stalled ranks", lambda it: holding(it) == run.host_ranks[0] and it["silent_ranks"] == 0)
    victim = run.others()[0]
    with paused(trial, victim, trial.stores[1]):
        says("an absent aggregator and store", lambda it: it["can_save"] and it["stores"][1]["state"] == "unreachable"
             and it["absent_aggregators"] == [run.aggregators.index(victim)])
    for victims in [run.aggregators, trial.stores[1:]]:
        with killed(trial, *victims):
            says("that nothing can be saved", lambda it: not it["can_save"])
            trial.command("status", "--cluster", run.file, status=1)
        trial.heal("an outage")
        says("good health", lambda it: it["can_save"] and not it["absent_aggregators"])


@scenario
def host_cut_inside_a_step(trial):
    """Some of the host's rows of that step have arrived. Only the other ranks hold it up, and it is saved whole."""
    run = trial.start_run()
    step, late = run.step_now() + 50, run.host_ranks[0][len(run.host_ranks[0]) // 2:]

    def only_late_ranks_hold_it_up(silent):
        status = run.status()
        return holding(status) == late and status["recorded_steps"] > step + 20 and status["silent_ranks"] == silent

    run.tell(run.producers[0], f"split {step}")
    trial.wait_until("the first rows have arrived", lambda: only_late_ranks_hold_it_up(0), 0.5)
    with cut_off(trial, run.agents[0]):
        run.tell(run.producers[0], "split -1")
        trial.wait_until("the host is silent", lambda: only_late_ranks_hold_it_up(len(run.host_ranks[0])), 0.5)
        trial.require(run.progress()[1] <= step, "partial: the step was settled without some of its rows")
    trial.heal("a host cut inside a step")


@scenario
def deadline(trial):
    """A slow process is waited for. A silent agent's rows are given up."""
    run = trial.start_run(deadline_seconds=5)
    trial.endure("a stalled process", run.held(run.producers[1:2], run.step_now()), 20)
    run.excuse(["missing"], run.host_ranks[0])
    with cut_off(trial, run.agents[0]):
        run.wait_until_settled(run.step_now())
    trial.heal("an agent out past the deadline")


@scenario
def all_agents_out_past_the_deadline(trial):
    """One host has finished. That must not make the silence of all look like the run's end."""
    run = trial.start_run(deadline_seconds=5)
    run.finish_producers(run.producers[1:2], run.step_now() + 40)
    trial.saves_again()
    run.excuse(["missing"])
    trial.endure("all agents", cut_off(trial, *run.agents), 20)
