"""Faults in a run whose blocks are so far apart that it rests between them, and speaks only on the long beat."""

import re
import signal

from applications import SmallRun
from faults import CUTS, DOWN, paused
from job import BUSY, SPARE, Job, Site
from trial import scenario

from .ticks import MirroredJob, SiteWithWrongClocks

BLOCK_STEPS = 64
STEPS_PER_SECOND = 5


def start_resting_run(trial):
    return SmallRun(trial, trial.draw, steps_per_second=STEPS_PER_SECOND, block_steps=BLOCK_STEPS)


class LongBeatRun(SmallRun):
    """Of so many ranks that its agents, too, speak only on the long beat."""

    RANKS = 1040
    MOST_STEPS = 2000


def start_long_beat_run(trial):
    return LongBeatRun(trial, trial.draw, ring_rows=2100, steps_per_second=STEPS_PER_SECOND, block_steps=BLOCK_STEPS,
                       tile_ranks=160)


def await_rest(trial, run):
    """Returns the first step of the block in which the run rests."""
    def rests():
        root = run.root() if run.elections() else None
        changes = root.logged(r"the rest (?:begins|ends) at step (\d+)") if root else []
        return bool(changes) and changes[-1:] == root.logged(r"the rest begins at step (\d+)")[-1:]

    trial.wait_until("the run rests", rests, 0.2)
    return run.root().logged(r"the rest begins at step (\d+)")[-1][1]


@scenario
def nodes_fail_in_a_rest(trial):
    fail_nodes_in_a_rest(trial, start_resting_run(trial))


@scenario
def nodes_fail_between_long_beats(trial):
    fail_nodes_in_a_rest(trial, start_long_beat_run(trial))


def fail_nodes_in_a_rest(trial, run):
    for name, pick in [("root", run.root), ("aggregator", lambda: run.others()[0]), ("store", lambda: trial.stores[0])]:
        kind = trial.draw.choice(DOWN + CUTS)
        last = await_rest(trial, run) + BLOCK_STEPS - 1
        run.sleep_until_step(last - trial.draw.randrange(20))
        what = f"{name} {kind.__name__}"
        trial.journal.add("fault", what=what)
        with kind(trial, pick()):
            run.sleep_until_step(last + 1)
            trial.time_until_saved(run, last, what)
        trial.heal(what)


@scenario
def status_and_hangs_end_a_rest(trial):
    end_rests_by_status_and_a_hang(trial, start_resting_run(trial))


@scenario
def status_and_hangs_between_long_beats(trial):
    end_rests_by_status_and_a_hang(trial, start_long_beat_run(trial))


def end_rests_by_status_and_a_hang(trial, run):
    await_rest(trial, run)
    with paused(trial, run.agents[0]):
        trial.sleep(4)
        step = run.step_now()
        status = run.status()
        trial.require(status["recorded_steps"] >= step - STEPS_PER_SECOND, f"stale: step {step} was due in {status}")
        trial.require(status["silent_ranks"] == len(run.host_ranks[0]), f"stale: a host is paused in {status}")
    trial.heal("an agent paused")
    await_rest(trial, run)
    step = run.step_now() + 5
    with run.held(run.producers[:1], step):
        trial.time_until_saved(run, step - 1, "a hang")


def await_rest_of_job(job):
    def rests():
        logs = "".join(path.read_text() for path in job.work.rglob("aggregator*.log"))
        changes = re.findall(r"^(.*) info: the rest (begins|ends)", logs, re.MULTILINE)
        return bool(changes) and max(changes)[1] == "begins"

    job.trial.wait_until("the run rests", rests, 0.2)


class RestingJob(Job):
    RANKS = 72
    STEPS_PER_SECOND = STEPS_PER_SECOND


@scenario
def job_loses_a_host_in_a_rest(trial):
    lose_a_host_in_a_rest(trial, RestingJob)


class LongBeatJob(RestingJob):
    RANKS = LongBeatRun.RANKS
    TILE_RANKS = 160


@scenario
def job_loses_a_host_between_long_beats(trial):
    lose_a_host_in_a_rest(trial, LongBeatJob)


def lose_a_host_in_a_rest(trial, kind_of_job):
    """The supervisors are on the long beat too. The lost roles must move, and the run must rest again."""
    site = Site(trial)
    job = kind_of_job(site, "--aggregator-count=4", block_steps=BLOCK_STEPS).watched()
    await_rest_of_job(job)
    trial.sleep(trial.draw.uniform(0, 10))
    host, since = trial.draw.choice(SPARE), job.step_now()
    with site.cut_off(host):
        site.destroy(host)
        job.wait_for_repair(host)
        await_rest_of_job(job)
        job.note_slowest_block(f"losing {host}", since)
        job.finish()


class RestingTicks(MirroredJob):
    RANKS = 72

    def saves_again(self):
        """Its first block comes shortly before its end, so the faults cannot wait for that."""


@scenario
def bounds_of_ticks_through_a_rest(trial):
    """An agent and one host's aggregators are killed before any tick is saved."""
    site = SiteWithWrongClocks(trial)
    job = RestingTicks(site, "clock", block_steps=BLOCK_STEPS).watched()
    await_rest_of_job(job)
    trial.sleep(trial.draw.uniform(0, 5))
    site.send(site.processes("agent", host=trial.draw.choice(BUSY))
              + site.processes("aggregator", host=trial.draw.choice(SPARE)), signal.SIGKILL)
    job.wait()
    trial.require(job.check() == ["clock"], "kinds: not all windows are ticks")
