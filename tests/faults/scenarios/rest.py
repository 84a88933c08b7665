"""Faults that begin while the application hangs, when the root rests and says nothing to its stores."""

from contextlib import ExitStack, contextmanager

from faults import CUTS, DOWN, apart, paused
from scenarios.runs import close_killed
from trial import scenario


@contextmanager
def at_rest(trial, run):
    last = run.block_start(run.step_now() + 40)
    with run.held(run.producers, last):
        run.wait_until_saved(last - 1)
        trial.sleep(7)  # Longer than it takes to count as a hang.
        yield


def survive_from_rest(trial, run, what, make_fault):
    """The fault still holds when the application goes on."""
    with ExitStack() as fault:
        with at_rest(trial, run):
            trial.journal.add("fault", what=what)
            fault.enter_context(make_fault())
            trial.sleep(trial.draw.choice([0, 1, 4]))
        trial.saves_again(what)
    trial.heal(what)


@scenario
def nodes_fail_at_rest(trial):
    run = trial.start_run()
    for kind in trial.each_of(DOWN + CUTS, 1):
        name, pick = trial.draw.choice([("root", run.root), ("root", run.root), ("aggregator", lambda: run.others()[0]),
                                        ("store", lambda: trial.stores[0])])
        survive_from_rest(trial, run, f"{name} {kind.__name__}", lambda: kind(trial, pick()))


@scenario
def links_break_at_rest(trial):
    run = trial.start_run()
    for what, make_fault in {
            "root apart from two stores": lambda: apart(trial, [run.root()], trial.stores[1:]),
            "root deaf to the stores": lambda: apart(trial, trial.stores, [run.root()], both_ways=False),
            "root apart from the aggregators": lambda: apart(trial, [run.root()], run.others()),
            "aggregator apart from the agents": lambda: apart(trial, run.others()[:1], run.agents)}.items():
        survive_from_rest(trial, run, what, make_fault)


@scenario
def job_frozen_at_rest_and_closed(trial):
    """The root's connections stay open, so only a question from the stores can end its lease."""
    run = trial.start_run()
    with at_rest(trial, run):
        for process in run.agents + run.producers:
            process.kill()
        with paused(trial, *run.aggregators):
            close_killed(trial, run)
            for aggregator in run.aggregators:
                aggregator.kill()
