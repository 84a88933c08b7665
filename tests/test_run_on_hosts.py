"""run over several hosts, started by Open MPI, MPICH and Slurm."""

import json
import shlex
import shutil
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest

from applications import PROGRAMS
from site_of_hosts import Site, namespaces_work
from stepper import require_steps, steps_done
from under_test import HUNG_SECONDS, unsanitized

pytestmark = pytest.mark.skipif(not namespaces_work(), reason="making hosts needs root")

UNTIL_GO = "; until [ -e go ]; do sleep 0.1; done"


@pytest.fixture
def site(tmp_path_factory):
    made = Site(tmp_path_factory.mktemp("site"), host_count=4)
    yield made
    made.close()


@pytest.fixture
def slurm(site):
    site.start_slurm()
    return site


def mpirun(site, flavour, slots, ranks):
    if flavour == "openmpi":
        return f"mpirun.openmpi --allow-run-as-root --mca plm_rsh_agent {site.remote_shell} -H {slots} -n {ranks}"
    return f"mpirun.mpich -launcher ssh -launcher-exec {site.remote_shell} -hosts {slots} -n {ranks}"


def stepper(laggard, steps, pause_ms=10):
    return f"{laggard.path.parent}/stepper {steps} {pause_ms}"


def once_joined(command):
    """For ranks whose test asserts where the roles are. The coordinator waits only so long for a slow host."""
    return "sh -c " + shlex.quote(f"until [ -e joined ]; do sleep 0.1; done; {command}")


def let_hosts_join(site, folder, wait_until, hosts=None):
    """A supervisor remembers the trace's name once the coordinator has welcomed it."""
    for host in hosts or site.hosts:
        wait_until(lambda: site.on(host, "grep -ls t.lag /dev/shm/laggard-*/supervisor; true"))
    (folder / "joined").touch()


def plan_of(folder):
    [plan] = folder.glob("t.lag.work-*/board/orders/plan.json")
    return json.loads(plan.read_text())


def serving_stores(laggard, site, folder):
    listing = site.run(f"{laggard} runs --json --cluster t.lag.work-*/cluster.json", folder, status=None)
    return listing.count('"serving"')


def lose(laggard, site, host):
    site.signal(SIGSTOP, laggard, host)  # Or one might restart another.
    site.signal(SIGKILL, laggard, host)


def require_finished(laggard, command, steps):
    said = command.communicate()[0]
    assert command.returncode == 0, said
    require_steps(laggard, "t.lag", 2, steps)
    assert laggard.json("info", "t.lag")[0]["state"] == "finished"


def submit(slurm, folder, options, script):
    (folder / "job.sh").write_text(f"#!/bin/bash\n{script}\n")
    return slurm.run(f"sbatch --parsable --output=job.out --open-mode=append {options} job.sh", folder).strip()


def wait_for_jobs(slurm, wait_until):
    wait_until(lambda: not slurm.run("squeue --noheader"))


@pytest.mark.parametrize("flavour", ["openmpi", "mpich"])
def test_mpirun_gets_an_agent_on_each_host_and_services_on_the_spare_ones(laggard, site, tmp_path, wait_until, flavour):
    launch = mpirun(site, flavour, "n0:3,n1:2,n2:1,n3:1", 5)
    command = site.start(f"{laggard} run --out t.lag -- {launch} {once_joined(stepper(laggard, 80))}", tmp_path)
    let_hosts_join(site, tmp_path, wait_until)
    said = command.communicate(timeout=HUNG_SECONDS)[0]
    assert command.returncode == 0, said
    require_steps(laggard, "t.lag", 5, 80)
    assert laggard.json("info", "t.lag")[0]["state"] == "finished"
    plan = plan_of(tmp_path)
    assert plan["stores"] == ["n2", "n1", "n0"] and plan["aggregators"] == ["n2", "n3"]
    assert len(list(tmp_path.glob("t.lag.work-*/store*"))) == 1
    assert "share" not in said and site.leftovers() == []


@pytest.mark.parametrize("flavour", ["openmpi", "mpich"])
def test_a_failing_application_keeps_its_status_and_its_steps(laggard, site, tmp_path, flavour):
    failing = f"sh -c 'cd {tmp_path}; {stepper(laggard, 20)}; sleep 1; exit 9' -f -H"
    said = site.run(f"{laggard} run --out t.lag --interface eth0 -- {mpirun(site, flavour, 'n0,n1', 2)} {failing}",
                    tmp_path, status=9)
    require_steps(laggard, "t.lag", 2, steps_done(tmp_path, 2))
    assert "stores share the host n1" in said and site.leftovers() == []


def test_launches_of_mpich_stay_apart_when_their_ranks_change_hosts(laggard, site, tmp_path):
    launches = {"t.lag": ("n0,n1", 3), "t.launch2.lag": ("n1,n0", 4), "t.launch3.lag": ("n2,n0", 5)}
    script = "; ".join(f"{mpirun(site, 'mpich', hosts, 2)} {stepper(laggard, steps)}"
                       for hosts, steps in launches.values())
    site.run(f"{laggard} run --out t.lag --host-launcher '{mpirun(site, 'mpich', 'n0,n1,n2', 3)}' -- sh -c '{script}'",
             tmp_path)
    for name, (_, steps) in launches.items():
        require_steps(laggard, name, 2, steps)
        assert len(laggard.json("windows", name)) == steps


def nameless_launch(laggard, site, hosts, steps, variables=""):
    ranks = (f'{site.remote_shell} {host} "env $(env | grep ^LAGGARD_ | xargs) {variables} PMI_SIZE={len(hosts)} '
             f'PMI_RANK={rank} {stepper(laggard, steps)}" &' for rank, host in enumerate(hosts))
    return f"{' '.join(ranks)} wait"


def run_script(laggard, site, folder, script, before_hosts=""):
    (folder / "script").write_text(script)
    (folder / "hosts").write_text(f'{before_hosts}\nexec {mpirun(site, "mpich", "n0,n1", 2)} "$@"')
    return site.run(f"{laggard} run --out t.lag --host-launcher 'sh hosts' -- sh script", folder)


def test_launches_without_a_name_stay_apart_once_the_first_is_being_traced(laggard, site, tmp_path):
    first, second = nameless_launch(laggard, site, ["n0", "n1"], 3), nameless_launch(laggard, site, ["n1", "n0"], 4)
    run_script(laggard, site, tmp_path, f"{first}; until [ -e t.lag ]; do sleep 0.1; done; {second}")
    assert [len(laggard.json("windows", name)) for name in ("t.lag", "t.launch2.lag")] == [3, 4]
    require_steps(laggard, "t.launch2.lag", 2, 4)


@pytest.mark.parametrize("named", [False, True])
def test_launches_that_cannot_be_told_apart_get_no_trace_until_they_are_named(laggard, site, tmp_path, named):
    launches = [nameless_launch(laggard, site, hosts, steps, f"LAGGARD_LAUNCH_NAME={steps}" * named)
                for hosts, steps in [(["n0", "n1"], 3), (["n1", "n0"], 4)]]
    said = run_script(laggard, site, tmp_path, "; ".join([*launches, "touch over"]),
                      before_hosts="until [ -e over ]; do sleep 0.1; done")
    assert sorted(len(laggard.json("windows", trace)) for trace in tmp_path.glob("*.lag")) == [3, 4] * named
    assert ("LAGGARD_LAUNCH_NAME" in said) != named


def test_a_host_that_lost_the_tracer_between_two_launches_gets_it_again(laggard, site, tmp_path, wait_until):
    (tmp_path / "hosts").write_text(f'for host in n0 n1 n2; do {site.remote_shell} $host "$@" & done; wait')
    launch = f"{mpirun(site, 'mpich', 'n0,n1', 2)} {stepper(laggard, 5)}"
    (tmp_path / "script").write_text(f"{launch}; until [ -e go ]; do sleep 0.1; done; {launch}; "
                                     "until [ -e done ]; do sleep 0.1; done")
    command = site.start(f"{laggard} run --out t.lag --host-launcher 'sh hosts' -- sh script", tmp_path)
    wait_until((tmp_path / "t.lag").exists)
    lose(laggard, site, "n1")
    (tmp_path / "go").touch()
    wait_until((tmp_path / "t.launch2.lag").exists)
    (tmp_path / "done").touch()
    require_finished(laggard, command, 5)
    require_steps(laggard, "t.launch2.lag", 2, 5)


def test_the_hosts_write_the_trace_if_the_command_is_killed(laggard, site, tmp_path, wait_until):
    launch = mpirun(site, "openmpi", "n0,n1,n2", 3)
    site.run(f"{laggard} run --out t.lag -- {launch} {stepper(laggard, 300)} > said 2>&1 & echo $! > pid", tmp_path)
    wait_until(lambda: list(tmp_path.glob("t.lag.work-*/board/orders/plan.json")) and steps_done(tmp_path, 3))
    site.run("kill -KILL $(cat pid)", tmp_path)
    wait_until(lambda: site.leftovers() == [] and steps_done(tmp_path, 3) == 300)
    require_steps(laggard, "t.lag", 3, 300)


@pytest.mark.parametrize("flavour, hosts", [("openmpi", "n0,n1,n2,n3"), ("mpich", "n0,n1,n2,n3"),
                                            ("openmpi", "n0,n1,n2")])  # In the last it is the only spare one.
def test_losing_the_first_stores_host_loses_no_step(laggard, site, tmp_path, wait_until, flavour, hosts):
    command = site.start(f"{laggard} run --out t.lag -- {mpirun(site, flavour, hosts, 2)} "
                         f"{once_joined(stepper(laggard, 100) + UNTIL_GO)}", tmp_path)
    let_hosts_join(site, tmp_path, wait_until, hosts.split(","))
    wait_until(lambda: list(tmp_path.glob("t.lag.work-*/board/orders/plan.json")))
    assert plan_of(tmp_path)["stores"][0] == "n2"
    lose(laggard, site, "n2")
    (tmp_path / "go").touch()
    require_finished(laggard, command, 100)


def test_losing_that_host_after_80_steps_loses_no_step(laggard, site, tmp_path, wait_until):
    command = site.start(f"{laggard} run --out t.lag -- {mpirun(site, 'openmpi', 'n0,n1,n2,n3', 2)} "
                         f"sh -c '{stepper(laggard, 100, 50)}; until [ -e go ]; do sleep 0.1; done'", tmp_path)
    wait_until(lambda: steps_done(tmp_path, 2) > 80 and list(tmp_path.glob("t.lag.work-*/board/orders/plan.json")))
    lose(laggard, site, plan_of(tmp_path)["stores"][0])
    (tmp_path / "go").touch()
    require_finished(laggard, command, 100)


def test_a_store_that_never_starts_is_replaced(laggard, site, tmp_path, wait_until):
    command = site.start(f"{laggard} run --out t.lag -- {mpirun(site, 'openmpi', 'n0,n1,n2,n3', 2)} "
                         f"sh -c 'until [ -e go ]; do sleep 0.1; done; {stepper(laggard, 100)}'", tmp_path)
    [work] = wait_until(lambda: list(tmp_path.glob("t.lag.work-*")))
    (work / "store0").write_text("not a folder")
    (tmp_path / "go").touch()
    require_finished(laggard, command, 100)
    # The run can end before its replacement is on record, since the other two stores suffice once it has answered.
    assert "takes place 0" in (work / "logs" / "host-n3.log").read_text()


def test_a_store_can_restart_after_the_host_of_another_is_lost(laggard, site, tmp_path, wait_until):
    # The stores leave as soon as the ranks have finished, so those must outlast the replacement.
    command = site.start(f"{laggard} run --out t.lag -- {mpirun(site, 'openmpi', 'n0,n1,n2,n3', 2)} "
                         f"{once_joined(stepper(laggard, 100, 300) + UNTIL_GO)}", tmp_path)
    let_hosts_join(site, tmp_path, wait_until)
    wait_until(lambda: serving_stores(laggard, site, tmp_path) == 3)
    lose(laggard, site, "n2")
    site.signal(SIGKILL, laggard, "n1", "store")
    wait_until(lambda: plan_of(tmp_path)["stores"][0] != "n2" and serving_stores(laggard, site, tmp_path) == 3)
    (tmp_path / "go").touch()
    require_finished(laggard, command, 100)
    assert plan_of(tmp_path)["stores"] == ["n3", "n1", "n0"]
    assert [log.name for log in tmp_path.glob("t.lag.work-*/logs/store?.*.log")] == ["store0.1.log"]
    notices = tmp_path.glob("t.lag.work-*/board/stores/*.json")
    assert {notice.stem: json.loads(notice.read_text()) for notice in notices} == {"0-1": "n3"}


def test_a_run_may_end_while_a_store_is_being_replaced(laggard, site, tmp_path, wait_until):
    """The ranks finish with one store lost and another restarted, so their last steps wait for the replacement."""
    command = site.start(f"{laggard} run --out t.lag -- {mpirun(site, 'openmpi', 'n0,n1,n2,n3', 2)} "
                         f"{stepper(laggard, 100, 80)}", tmp_path)
    wait_until(lambda: serving_stores(laggard, site, tmp_path) == 3)
    lose(laggard, site, "n2")
    site.signal(SIGKILL, laggard, "n1", "store")
    require_finished(laggard, command, 100)


@unsanitized
@pytest.mark.parametrize("flavour, options", [("openmpi", ""), ("openmpi", "--mca mca_base_env_list A=1"),
                                              ("mpich", "")])
def test_an_unmodified_program_that_aborts_is_traced_on_every_host(laggard, site, tmp_path, flavour, options):
    site.run(f"mpicc.{flavour} {PROGRAMS}/waits.c -o waits", tmp_path)
    launch = f"{mpirun(site, flavour, 'n0,n1,n2', 3)} {options}"
    site.run(f"! {laggard} run --out t.lag --mpi -- {launch} ./waits abort", tmp_path)
    assert [entry["ranks"][0] for entry in laggard.json("slowest", "t.lag", "--total")[:5]] == [1] * 5


def test_rings_that_a_killed_job_left_are_removed_by_a_later_run(laggard, site, tmp_path):
    old, recent, foreign = "laggard-00000000000000aa", "laggard-00000000000000bb", "laggard-mine"
    site.run(f"cd /dev/shm; mkdir {old} {recent} {foreign}; touch -d '2 hours ago' {old} {foreign}")
    site.run(f"{laggard} run --out t.lag -- true", tmp_path)
    assert site.leftovers() == [recent, foreign]


def test_simulate_says_that_its_disk_is_full(laggard, site, tmp_path):
    said = site.run(f"mkdir small; mount -t tmpfs -o size=300k tmpfs small; "
                    f"{laggard} simulate --pattern noisy --ranks 1024 --steps 2000 --work-dir small/work --out t.lag",
                    tmp_path, status=1)
    assert "No space left on device" in said and laggard.json("info", "t.lag")[0]["state"] == "closed"


def start_by_hand(laggard, site, folder, wait_until, flags, ranks_command, hosts_program):
    """Each host has a working folder of its own. The command ends once there is a file `done`."""
    command = site.start(f"{laggard} run {flags} --work-dir /dev/shm/work --host-launcher echo -- "
                         "sh -c 'echo $LAGGARD_RINGS > rings; until [ -e done ]; do sleep 0.1; done'", folder)
    host_command = wait_until(lambda: site.run("cat /dev/shm/work/logs/hosts.log 2>&-", status=None).strip())
    secret = site.run("cat /dev/shm/work/secret").strip()
    for host in site.hosts:
        site.on(host, f"umask 77; mkdir /dev/shm/work; echo {secret} > /dev/shm/work/secret; "
                      f"{hosts_program} {host_command.split(maxsplit=1)[1]} > /dev/null 2>&1 &")
    for rank in range(2):
        site.on(f"n{rank}", f"cd {folder}; LAGGARD_RINGS=$(cat rings) PMI_SIZE=2 PMI_RANK={rank} "
                            f"{ranks_command} > /dev/null 2>&1 &")
    return command


@pytest.mark.parametrize("reachable", ["rows and stores", "stores", "rows"])
def test_a_run_that_cannot_end_gets_what_stores_on_other_disks_saved(laggard, site, tmp_path, wait_until, reachable):
    program = shutil.copy(laggard.path, tmp_path / "program")
    out = "t.lag" if "rows" in reachable else "/dev/shm/t.lag"
    command = start_by_hand(laggard, site, tmp_path, wait_until, f"--out {out} --block-steps 8",
                            stepper(laggard, 400, 50), program)

    def saved_steps(trace):
        return site.run(f"{laggard} windows --json {trace}", tmp_path, status=None).count('"saved"')

    wait_until(lambda: saved_steps("--cluster /dev/shm/work/cluster.json") >= 16)
    program.chmod(0o600)  # No role can start again.
    site.signal(SIGKILL, program, role="aggregator")
    if "stores" not in reachable:
        site.signal(SIGKILL, program, role="store")
    wait_until(lambda: steps_done(tmp_path, 2) == 400)
    (tmp_path / "done").touch()
    said = command.communicate()[0]
    assert "cannot be saved in time" in said
    if reachable == "rows and stores":
        require_steps(laggard, "t.lag", 2, 400)
        assert "lacks" not in said
    elif reachable == "stores":  # The agents have sealed the rest there.
        assert saved_steps(out) == 400 and "lacks" not in said
    else:
        assert "neither they nor their folders could be reached" in said and "lacks its last steps" not in said


def test_hosts_may_be_started_by_hand_and_share_no_folder(laggard, site, tmp_path, wait_until):
    command = start_by_hand(laggard, site, tmp_path, wait_until, "--out t.lag --ports 7000-7099",
                            stepper(laggard, 100, 30), laggard)
    wait_until(lambda: steps_done(tmp_path, 2) == 100)
    cluster = json.loads(wait_until(lambda: site.run("cat /dev/shm/work/cluster.json 2>&-", status=None)))
    assert all(7000 <= int(address.split(":")[1]) <= 7099 for address in cluster["stores"] + cluster["aggregators"])
    (tmp_path / "done").touch()
    require_finished(laggard, command, 100)
    wait_until(lambda: site.leftovers() == [])


def test_a_wrong_interface_is_reported_and_costs_nothing(laggard, site, tmp_path):
    launch = mpirun(site, "mpich", "n0,n1", 2)
    said = site.run(f"{laggard} run --out t.lag --interface ib9 -- {launch} {stepper(laggard, 20)}", tmp_path)
    assert "no network interface ib9" in said
    require_steps(laggard, "t.lag", 2, 20)
    assert site.leftovers() == []


@pytest.mark.parametrize("launch", ["srun -N3 -n6", "mpirun.openmpi --allow-run-as-root -n 6", "mpirun.mpich -n 6"])
def test_a_slurm_job_is_traced_and_paced_by_its_time_limit(laggard, slurm, tmp_path, wait_until, launch):
    submit(slurm, tmp_path, "-N4 --ntasks-per-node=2 --mem-per-cpu=100 --time=1-06:00:00",
           f"{laggard} run --out t.lag -- {launch} {once_joined(stepper(laggard, 80))}; echo status $?")
    let_hosts_join(slurm, tmp_path, wait_until)
    wait_for_jobs(slurm, wait_until)
    assert "status 0" in (tmp_path / "job.out").read_text()
    require_steps(laggard, "t.lag", 6, 80)
    plan = plan_of(tmp_path)
    assert plan["aggregators"] == ["n3", "n3", "n2"] and len(set(plan["stores"])) == 3
    [seconds] = [int(flag.split("=")[1]) for flag in plan["settings"] if "expected-seconds" in flag]
    assert 29 * 3600 < seconds <= 30 * 3600
    assert slurm.leftovers() == []


def test_a_job_that_reaches_its_time_limit_keeps_every_whole_step(laggard, slurm, tmp_path, wait_until):
    # Where Slurm tracks processes by cgroup, the script's death kills all that it started.
    job = submit(slurm, tmp_path, "-N3 -n6 --time=10", f"""
        {laggard} run --out t.lag -- srun {stepper(laggard, 10**6, 100)} &
        trap "kill -KILL $! $(sleep 1; cat /proc/$!/task/$!/children)" TERM
        wait""")
    wait_until(lambda: steps_done(tmp_path, 6) > 20)
    slurm.run(f"scontrol update JobId={job} EndTime=now+1")
    wait_for_jobs(slurm, wait_until)
    assert "JobState=TIMEOUT" in slurm.run(f"scontrol show job {job}")
    require_steps(laggard, "t.lag", 6, steps_done(tmp_path, 6))
    assert laggard.json("info", "t.lag")[0]["state"] == "interrupted"
    assert slurm.leftovers() == []


def test_a_requeued_job_is_a_new_run_and_overwrites_nothing(laggard, slurm, tmp_path, wait_until):
    job = submit(slurm, tmp_path, "-N2 -n4 --requeue", f"""
        if [ -z "$SLURM_RESTART_COUNT" ]; then steps=1000000; else steps=7; mkdir first; mv steps.* first; fi
        {laggard} run --out t.lag --work-dir work/ -- srun {stepper(laggard, "$steps", 50)}""")
    wait_until(lambda: steps_done(tmp_path, 4) > 20)
    slurm.run(f"scontrol requeue {job}")
    wait_for_jobs(slurm, wait_until)
    require_steps(laggard, "t.lag", 4, steps_done(tmp_path / "first", 4))
    assert len(laggard.json("windows", "t.2.lag")) == 7


def test_each_step_of_a_script_gets_its_own_trace(laggard, slurm, tmp_path, wait_until):
    launches = [("-N1 -n1", 1, 3), ("-w n0,n1 -N2 -n4", 4, 20), ("-w n1,n2 -N2 -n4", 4, 30)]
    script = "; ".join(f"srun {where} {stepper(laggard, steps)}" for where, _, steps in launches)
    submit(slurm, tmp_path, "-N3 --ntasks-per-node=2", f"{laggard} run --out t.lag -- sh -c '{script}'")
    wait_for_jobs(slurm, wait_until)
    for name, (_, ranks, steps) in zip(["t.lag", "t.launch2.lag", "t.launch3.lag"], launches):
        require_steps(laggard, name, ranks, steps)
        assert len(laggard.json("windows", name)) == steps
    assert slurm.leftovers() == []


def test_a_late_host_has_its_rows_on_disk_before_a_batch_job_ends(laggard, slurm, tmp_path, wait_until):
    submit(slurm, tmp_path, "-N3 -n3", f"{laggard} run --out t.lag -- srun {stepper(laggard, 10**6, 50)}")
    wait_until(lambda: serving_stores(laggard, slurm, tmp_path) == 3 and steps_done(tmp_path, 3))
    slurm.signal(SIGSTOP, laggard, "n1")
    # The last steps are then lost to that rank's death, which must not hide that others can be had.
    slurm.signal(SIGSTOP, laggard.path.with_name("stepper"), "n2")
    wait_until(lambda: steps_done(tmp_path, 1) > steps_done(tmp_path, 3) + 2)
    slurm.signal(SIGKILL, laggard.path.with_name("stepper"))
    output = tmp_path / "job.out"
    wait_until(lambda: "waiting for the rows of n1" in output.read_text() or not slurm.run("squeue --noheader"))
    slurm.signal(SIGCONT, laggard, "n1")
    wait_for_jobs(slurm, wait_until)
    close = shlex.split(output.read_text().split("To complete it, run:\n")[1].splitlines()[0])[1:]
    [rows] = tmp_path.glob("*.rows")
    rows.rename(tmp_path / "away")
    assert "no rows are kept" in laggard(*close, status=1).stderr
    (tmp_path / "away").rename(rows)
    (tmp_path / "next").mkdir()
    laggard("run", "--run", close[1], "--out", "next.lag", "--", "env", "--chdir=next", *stepper(laggard, 3).split())
    laggard(*close)
    require_steps(laggard, "t.2.lag", 3, steps_done(tmp_path, 3))


def test_a_job_runs_untraced_rather_than_not_at_all(laggard, slurm, tmp_path, wait_until):
    submit(slurm, tmp_path, "-N1", f"{laggard} run --out absent/t.lag -- srun echo the application ran")
    wait_for_jobs(slurm, wait_until)
    said = (tmp_path / "job.out").read_text()
    assert "running without a trace" in said and "the application ran" in said
