"""Faults under `laggard run`, which places, restarts and replaces the roles itself. None may cost a step."""

import signal
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from faults import killed
from job import BUSY, SPARE, Job, Site
from trial import SCENARIOS, scenario


def start(trial, *flags, **options):
    site = Site(trial)
    return site, Job(site, *flags, **options).watched()


def storm(trial, local):
    site, job = start(trial, "--aggregator-count=3", local=local)
    for _ in range(10):
        host = "head" if local else trial.draw.choice(BUSY + SPARE)
        victims = site.processes(trial.draw.choice(["host", "store", "aggregator", "agent"]), host=host)[:1]
        kind, seconds = trial.draw.choice(["kill", "pause", "cut"]), trial.draw.choice([0.3, 2, 2, 14])
        trial.journal.add("fault", what=f"{kind} on {host} for {seconds} s")
        if kind == "kill":
            site.send(victims, signal.SIGKILL)
            trial.sleep(1)
            continue
        with site.paused(victims) if kind == "pause" else site.cut_off(host):
            trial.sleep(seconds)
    job.saves_again()
    job.finish()


SCENARIOS.update({"job_storm": partial(storm, local=False), "job_storm_on_one_host": partial(storm, local=True)})


@scenario
def job_loses_every_spare_host(trial):
    site, job = start(trial)
    for host in trial.draw.sample(SPARE, len(SPARE)):
        job.keep_launcher_from(host)
        site.destroy(host)
        job.wait_for_repair(host)
    job.says("has moved to")
    job.finish()


def loses_hosts_in_silence(trial, losses, aggregators):
    """No connection is refused, as when a machine loses power. Its roles move, and no other may start again."""
    site, job = start(trial, f"--aggregator-count={aggregators}", block_steps=4)
    with ExitStack() as cuts:
        for host in trial.draw.sample(SPARE, losses):
            trial.sleep(trial.draw.uniform(0, 4))
            roles = {pid for role in ["store", "aggregator", "agent"] for pid in site.processes(role)}
            roles -= set(site.processes(host=host))
            since = job.step_now()
            cuts.enter_context(site.cut_off(host))
            site.destroy(host)
            job.wait_for_repair(host)
            trial.sleep(6)  # For the last moves to reach everyone.
            job.saves_again()
            job.note_slowest_block(f"losing {host}", since)
            trial.require(roles <= set(site.processes()), f"restart: {roles - set(site.processes())} have gone")
            trial.require(len(set(job.hosts_of("aggregators"))) > 1, "one basket: all aggregators share a host")
        job.finish()


SCENARIOS.update({"job_loses_a_host_in_silence": partial(loses_hosts_in_silence, losses=1, aggregators=4),
                  "job_loses_two_hosts_in_silence": partial(loses_hosts_in_silence, losses=2, aggregators=8)})


@scenario
def job_replaces_every_store(trial):
    """No address of the first cluster file is left, and the aggregators start again."""
    site, job = start(trial)
    for index in trial.draw.sample(range(3), 3):
        with site.paused(site.processes("store", "--run=job", str(index))):
            job.says(f"store {index} has moved")
    site.send(site.processes("aggregator"), signal.SIGKILL)
    job.saves_again()
    job.finish()


@scenario
def job_hosts_lose_their_launcher(trial):
    """One host gets SIGTERM, one loses its parent, and each process of a third is killed in turn."""
    site, job = start(trial)
    site.send(site.processes(host="n3"), signal.SIGTERM)
    guard = site.processes("host", host="n4")[0]
    site.send([int(Path(f"/proc/{guard}/stat").read_text().split()[3])], signal.SIGKILL)
    for _ in range(3):
        trial.wait_until("the host has both its processes", lambda: len(site.processes("host", host="n0")) >= 2)
        site.send(site.processes("host", host="n0")[:1], signal.SIGKILL)
        job.saves_again()
    trial.sleep(20)  # Longer than an application is given after SIGTERM.
    job.saves_again()
    job.finish()


@scenario
def job_host_is_revived(trial):
    """Every process of the tracer's is killed on a host whose ranks go on."""
    site, job = start(trial)
    for host in trial.draw.sample(BUSY, 2):
        site.destroy(host)
        job.saves_again()
    job.finish()


@scenario
def job_outlives_its_command(trial):
    """With the coordinator gone too, the hosts replace a store and write the trace by themselves."""
    site, job = start(trial)
    site.send(site.processes("run"), signal.SIGKILL)
    site.destroy("n3")
    job.wait_for_repair("n3")
    job.end_application()
    job.check()


def outage_across_the_end(trial, fault, warning):
    """It lasts until `run` has returned, which must be with the whole trace."""
    site, job = start(trial)
    with fault(site):
        job.says(warning)
        job.end_application()
        job.wait()
        trial.require(job.trace.exists(), f"silent loss: no trace, and `run` said {job.said()}")
    job.check()


for name, fault, warning in [
        ("two_stores_out", lambda site: site.paused(site.processes("store", "--run=job", "0")
                                                    + site.processes("store", "--run=job", "1")), "saving has stopped"),
        ("aggregators_out", lambda site: site.paused(site.processes("aggregator")), "saving has stopped"),
        ("a_full_folder", lambda site: site.disk.full(), "No space left"),
        ("a_hung_folder", lambda site: site.hung_folder(), "saving has stopped"),
        ("a_host_cut_off", lambda site: site.cut_off("n0"), "ranks 0-6 cannot be heard")]:
    SCENARIOS[f"job_ends_with_{name}"] = partial(outage_across_the_end, fault=fault, warning=warning)


@scenario
def job_is_completed_when_a_host_returns(trial):
    """The host's rows cannot be had when `run` returns. They are a marked gap, until the command that it printed."""
    site, job = start(trial)
    with site.paused(site.processes(host="n0")):
        job.says("cannot be heard")
        job.end_application()
        job.wait()
        last = trial.command("windows", job.trace, "--json").splitlines()[-1]
        trial.require('"missing"' in last, f"unmarked: the trace ends with {last}")
    trial.wait_until("the host has kept its rows", lambda: list(job.folder.glob("job.*.rows/n0")))
    job.check(job.complete())


@scenario
def job_is_completed_when_room_is_made(trial):
    """The trace's own disk is full too, so the first copy of the trace is elsewhere."""
    site = Site(trial)
    job = Job(site, out=site.disk.folder / "t.lag").watched()
    with site.disk.full():
        job.says("No space left")
        job.end_application()
        job.wait()
    job.check(Path(job.said().split("laggard: wrote ")[1].split(":")[0]))
    job.check(job.complete())


@scenario
def job_is_completed_when_its_disk_wakes(trial):
    """The trace's own disk hangs too. `run` returns all the same, and the tracer finishes without it."""
    site = Site(trial)
    job = Job(site, out=site.disk.folder / "t.lag").watched()
    with site.hung_folder():
        job.says("saving has stopped")
        job.end_application()
        job.wait()
        trial.require("To complete it, run" in job.said(), f"silent loss: `run` said {job.said()}")
    job.check(job.trace)


@scenario
def job_is_completed_when_lasting_stores_return(trial):
    site, job = start(trial, "--cluster", trial.file)
    with killed(trial, *trial.stores[:2]):
        job.says("saving has stopped")
        job.end_application()
        job.wait()
    trial.wait_for_stores()
    trial.wait_until("the tracer has given up", lambda: not site.processes("run"))
    job.check(job.complete())


@scenario
def job_outlasts_the_quorum_of_lasting_stores(trial):
    """One is down and another restarts, so it waits for the first. The job must have its trace all the same."""
    site, job = start(trial, "--cluster", trial.file)
    down, restarted, _ = trial.draw.sample(trial.stores, 3)
    with killed(trial, down):
        with killed(trial, restarted):
            pass
        job.says("saving has stopped")
        job.end_application()
        job.wait()
        job.check(job.trace)
    trial.wait_for_stores()
    job.check(job.complete())


def ends_amid_a_replacement(trial, moment):
    """If another store restarts as the first is lost, the run's end has to wait for the replacement."""
    site, job = start(trial)
    # Only the first store's host can go without its ranks.
    lost, restarted = job.hosts_of("stores")[0], trial.draw.choice(job.hosts_of("stores")[1:])
    site.destroy(lost)
    if trial.draw.random() < 0.5 or moment == "before":
        site.send(site.processes("store", host=restarted), signal.SIGKILL)
    if moment == "as":
        trial.wait_until("a replacement has started", lambda: site.processes("store", "--replace-at"), 0.01)
    job.finish()


for moment in ["before", "as"]:
    SCENARIOS[f"job_ends_{moment}_a_store_is_replaced"] = partial(ends_amid_a_replacement, moment=moment)


@scenario
def job_keeps_its_rows_from_the_next_of_its_name(trial):
    site, job = start(trial)
    with site.paused(site.processes(host="n0")):
        job.end_application()
        job.wait()
    trial.wait_until("the host has kept its rows", lambda: list(job.folder.glob("job.*.rows/n0")))
    Job(site, name="next", out=job.folder / "next.lag").watched().finish()
    job.check(job.complete())


@scenario
def jobs_under_one_name(trial):
    """As in a job array. A failover of one must not let the other in."""
    site = Site(trial)
    jobs = [Job(site, "--cluster", trial.file, run="tide", name=f"job{number}") for number in range(3)]
    for job in jobs:
        job.watched()
    with site.paused(site.processes("aggregator", "--run=tide") + site.processes("aggregator", "--run=tide.2")):
        trial.sleep(4)
    for job in jobs:
        job.finish()
