"""Faults under `laggard run` with Slurm, Open MPI and MPICH, judged by the application's own books."""

import signal
import time
from functools import partial
from pathlib import Path

from job import BUSY, SPARE
from launched_job import HOSTS, NamedSite, TalliedJob, UnmodifiedJob
from trial import SCENARIOS, scenario

LAUNCHERS = ["slurm", "openmpi", "mpich"]
# As tally.c takes them. In the last, ranks part and meet again twice.
SEASONS = {"steps": "a", "ticks": "n", "changes": "aeoaaoea"}


def start(trial, launcher, kind, *flags, **options):
    site = NamedSite(trial)
    settings = ["LAGGARD_FIRST_STEP_SECONDS=3", *options.pop("settings", [])]
    return site, TalliedJob(site, launcher, SEASONS[kind], *flags, settings=settings, **options).watched()


def strike(trial, site, seconds, lengths):
    deadline = time.time() + seconds
    while time.time() < deadline:
        host = trial.draw.choice(HOSTS)
        role = trial.draw.choice(["host", "store", "aggregator", "aggregator", "agent", "agent"])
        victims = [it for where in trial.draw.choice([[host], HOSTS]) for it in site.processes(role, host=where)]
        kind, length = trial.draw.choice(["kill", "kill", "pause", "cut"]), trial.draw.choice(lengths)
        trial.journal.add("fault", what=f"{kind} {role} {victims} on {host} for {length} s")
        if kind == "kill":
            site.send(victims[:1] if role == "host" else victims, signal.SIGKILL)
        else:
            with site.paused(victims) if kind == "pause" else site.cut_off(host):
                trial.sleep(length)
        trial.sleep(trial.draw.uniform(0, 2))


def storm(trial, launcher, kind):
    site, job = start(trial, launcher, kind, "--aggregator-count=3")
    strike(trial, site, 60, [0.3, 2, 2, 5, 14])
    job.saves_again()
    job.finish()


def spare_hosts_lost(trial, launcher, kind):
    site, job = start(trial, launcher, kind)
    for host in trial.draw.sample(SPARE, len(SPARE)):
        trial.sleep(trial.draw.uniform(0, 5))
        site.lose(host)
        job.wait_for_repair(host)
    trial.sleep(25)  # A launcher that lost a daemon may have sent SIGTERM everywhere, which takes 15 s to act.
    job.finish()


def completed_later(trial, launcher, kind):
    """A host's rows cannot be had when `run` returns. They are a marked gap, until the command that it printed."""
    site, job = start(trial, launcher, kind)
    trial.sleep(trial.draw.uniform(0, 8))
    with site.paused(site.processes(host="n1")):
        job.says("cannot be heard")
        trial.sleep(trial.draw.uniform(0, 8))
        job.end_application()
        job.wait()
        job.check(job.trace, gaps=["missing"], state="interrupted")
    trial.wait_until("the host has kept its rows", lambda: list(job.folder.glob("job.*.rows/n1")))
    job.check(job.complete())


for play, kinds in [(storm, ["changes", "ticks", "steps"]), (spare_hosts_lost, ["ticks", "steps", "changes"]),
                    (completed_later, ["steps", "changes", "ticks"])]:
    for launcher, kind in zip(LAUNCHERS, kinds):
        SCENARIOS[f"{launcher}_{kind}_{play.__name__}"] = partial(play, launcher=launcher, kind=kind)


@scenario
def coordinator_killed_while_hosts_are_lost(trial):
    """Each new coordinator takes over in the middle of a repair, and the last one as the application ends."""
    site, job = start(trial, trial.draw.choice(LAUNCHERS), "changes")

    def kill_coordinator(within_seconds):
        trial.sleep(trial.draw.uniform(0, within_seconds))
        children = site.processes("run", host="head")[1:]  # The standby has no pipe for messages.
        site.send([child for child in children if Path(f"/proc/{child}/fd/2").is_fifo()], signal.SIGKILL)

    site.lose("n3")  # It has a store and an aggregator.
    kill_coordinator(12)
    job.says("coordinator has died")
    job.wait_for_repair("n3")
    site.destroy("n0")
    kill_coordinator(6)
    job.saves_again()
    job.end_application()
    kill_coordinator(0.3)
    job.wait()
    job.check()


@scenario
def openmpi_revives_a_host_after_losing_another(trial):
    """The launcher must run again, and now cannot reach all of its hosts."""
    site, job = start(trial, "openmpi", "steps")
    site.lose("n4")
    job.wait_for_repair("n4")
    site.destroy("n0")
    job.saves_again()
    job.finish()


@scenario
def suspended_as_the_ranks_part(trial):
    """The odd ranks are in one long step, and the even ones far ahead. The trace must have the pause once."""
    site = NamedSite(trial)
    job = TalliedJob(site, "mpich", "aeo").watched()
    trial.sleep(max(0, job.start_time + trial.draw.uniform(9, 12) - time.time()))
    ranks = site.processes(program=job.folder / "tally")
    with site.paused(site.processes() + ranks):
        trial.sleep(12)
    job.saves_again()
    job.finish()


@scenario
def unmodified_program_loses_its_agents(trial):
    """Agents name such a program's regions, so each new one must arrive at the names of the last."""
    site = NamedSite(trial)
    job = UnmodifiedJob(site, trial.draw.choice(LAUNCHERS)).watched()
    for host in trial.each_of(BUSY, 2):
        site.send(site.processes("agent", host=host), signal.SIGKILL)
        trial.sleep(trial.draw.uniform(0.2, 3))
    site.destroy("n1")
    job.saves_again()
    job.finish()
