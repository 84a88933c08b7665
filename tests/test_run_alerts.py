"""What the user of `laggard run` is told during the job, and how scripts learn of it."""

import json
import os
import re
import signal
import subprocess

import pytest

from processes import coordinator_of, descendants_of
from site_of_hosts import Site, namespaces_work
from stepper import require_steps, steps_done
from under_test import BUILD, SOURCE

STEPPER = BUILD / "stepper"
HANGS = 3


def start(laggard, wait_until, *flags, steps=10**6):
    """Starts two ranks, and stops rank 1. Returns `laggard run` and the processes of both ranks."""
    script = f"for rank in 0 1; do PMI_RANK=$rank PMI_SIZE=2 {STEPPER} {steps} 50 & echo $! >pid.$rank; done; wait"
    run = laggard.start("run", "--out", "t.lag", "--hang-after", "5", *flags, "--", "sh", "-c", script)
    wait_until(lambda: steps_done(laggard.folder, 2) > 5)
    pids = [int(wait_until((laggard.folder / f"pid.{rank}").read_text)) for rank in (0, 1)]
    os.kill(pids[1], signal.SIGSTOP)
    return run, pids


def told(folder):
    path = folder / "told"
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def test_a_stopped_rank_is_told_once_and_kept_in_the_trace(laggard, tmp_path, wait_until, package):
    run, pids = start(laggard, wait_until, "--on-alert", "cat >>told")
    wait_until(lambda: told(tmp_path))
    assert "hang since" in laggard("status", "--check", ".", status=HANGS).stdout
    assert laggard.json("status", ".")[0]["alerts"][0]["ranks"] == [1]

    metrics = laggard("status", "--prometheus", ".").stdout
    assert 'kind="hang"} 1\n' in metrics and 'kind="slowdown"} 0\n' in metrics and 'first_rank="1"' in metrics
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)

    watch = laggard.start("watch", ".", "--seconds", 1)
    assert any("Hang since" in line for line in watch.stdout)

    os.kill(coordinator_of(run.pid), signal.SIGKILL)
    os.kill(pids[1], signal.SIGCONT)
    wait_until(lambda: len(told(tmp_path)) > 1)
    laggard("status", "--check", ".")
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    log = laggard.finish(run).stderr
    assert log.count("laggard: hang since") == log.count("laggard: recovered at") == 1
    assert "rank 1 is stopped" in log
    assert watch.stdout.read().endswith("The run has ended.\n")

    hang, recovery = told(tmp_path)
    assert (hang["kind"], hang["ranks"], hang["host"]) == ("hang", [1], os.uname().nodename)
    assert (recovery["kind"], recovery["from"], recovery["ranks"]) == ("recovered", "hang", [1])
    [kept] = laggard.json("report", "t.lag")[0]["alerts"]
    assert kept["text"] == hang["text"] and kept["ended_unix_ms"] == recovery["ended_unix_ms"]
    assert package.open(tmp_path / "t.lag").alerts == [kept]
    assert "Hang since" in laggard("report", "t.lag").stdout


def test_a_command_that_hangs_or_fails_costs_nothing(laggard, tmp_path, wait_until):
    command = ("if grep -q recovered; then printf 'a\\0b\\n'; yes | head -c 1000000; exit 7; fi; "
               "echo $$ >stuck; exec sleep 300")
    (tmp_path / "stuck").touch()
    run, pids = start(laggard, wait_until, "--on-alert", command)
    stuck = int(wait_until((tmp_path / "stuck").read_text))
    try:
        assert stuck in descendants_of(run.pid)
        os.kill(pids[1], signal.SIGCONT)
        assert any("--on-alert: a\\x00b" in line for line in run.stderr)
        assert any("the command of --on-alert exited with status 7" in line for line in run.stderr)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        laggard.finish(run)
        require_steps(laggard, "t.lag", 2, steps_done(tmp_path, 2))
    finally:
        os.kill(stuck, signal.SIGKILL)


def test_bad_input_is_refused(laggard, tmp_path):
    for time in ("0", "soon", "-5s", "3 days"):
        assert "is not a time" in laggard("run", f"--hang-after={time}", "--", "true", status=2).stderr
    assert "'0:05:00' is not a time" in laggard("run", "--hang-after=0:05:00", "--", "true", status=2).stderr
    assert "found no live run under" in laggard("status", tmp_path, status=1).stderr
    assert "found no live run under" in laggard("watch", tmp_path, status=1).stderr


@pytest.mark.skipif(not namespaces_work(), reason="making hosts needs root")
def test_a_slurm_job_with_a_stopped_rank_is_cancelled(laggard, tmp_path, tmp_path_factory, wait_until):
    guide = (SOURCE / "docs/alerts.md").read_text()
    on_alert = re.search(r"--hang-after 5min (--on-alert '.*') -- srun", guide)[1]
    (tmp_path / "job.sh").write_text(
        f"#!/bin/bash\nexec {laggard} run --out t.lag --hang-after 5s {on_alert} -- srun {STEPPER} 1000000 50\n")
    slurm = Site(tmp_path_factory.mktemp("site"), host_count=3)
    try:
        slurm.start_slurm()
        job = slurm.run("sbatch --parsable --output=job.out -N3 -n3 job.sh", tmp_path).strip()
        wait_until(lambda: "3 of 3 running; 0 not" in slurm.run(f"{laggard} status --check {job}", status=None))
        wait_until(lambda: steps_done(tmp_path, 3) > 5)
        assert "found no live run of job 99" in slurm.run(f"{laggard} status 99", status=1)
        slurm.signal(signal.SIGSTOP, STEPPER, "n1")
        wait_until(lambda: not slurm.run("squeue --noheader"))
        assert "JobState=CANCELLED" in slurm.run(f"scontrol show job {job}")
        assert slurm.leftovers() == []
    finally:
        slurm.close()
    assert "the job waits for rank 1 on n1; rank 1 is stopped" in (tmp_path / "job.out").read_text()
    assert "The run ended while it hung" in (tmp_path / "job.out").read_text()
    [alert] = laggard.json("info", "t.lag")[0]["alerts"]
    assert (alert["kind"], alert["ranks"], alert["host"]) == ("hang", [1], "n1")
    require_steps(laggard, "t.lag", 3, 5)
