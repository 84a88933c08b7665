"""run under the settings and launchers that differ from site to site, and on their file systems."""

import os
import shutil

import pytest
import site_of_hosts
from applications import PROGRAMS, build
from site_of_hosts import Site, namespaces_work
from stepper import require_steps
from stores import Stores
from under_test import BUILD, SOURCE, unsanitized

needs_hosts = pytest.mark.skipif(not namespaces_work(), reason="making hosts needs root")

STEPS = 30
STEPPER = f"{BUILD}/stepper {STEPS} 10"
STAND_INS = SOURCE / "tests" / "stand_ins"


@pytest.fixture
def site(tmp_path_factory):
    made = Site(tmp_path_factory.mktemp("site"), host_count=3)
    yield made
    made.close()


@pytest.fixture
def sbatch(site, monkeypatch, tmp_path, wait_until):
    """Runs a script as a job, on nodes with two cores and four GPUs each."""
    settings = site_of_hosts.SLURM_CONF.replace("CPUs=2", "CPUs=2 Gres=gpu:4")
    settings = settings.replace("sched_interval=1", "sched_interval=1,bf_interval=1")  # Starts heterogeneous jobs.
    monkeypatch.setattr(site_of_hosts, "SLURM_CONF", settings + "GresTypes=gpu\n")
    devices = "null", "zero", "full", "random"
    (site.folder / "gres.conf").write_text("".join(f"Name=gpu File=/dev/{device}\n" for device in devices))
    site.start_slurm()

    def run(options, script):
        (tmp_path / "job.sh").write_text(f"#!/bin/bash\nexport SLURM_CONF={site.folder}/slurm.conf\n{script}\n")
        site.run(f"sbatch --output=job.out {options} job.sh", tmp_path)
        wait_until(lambda: not site.run("squeue --noheader"))
        print(said := (tmp_path / "job.out").read_text())
        return said

    return run


def require_whole(laggard, ranks, hosts):
    require_steps(laggard, "t.lag", ranks, STEPS)
    [info] = laggard.json("info", "t.lag")
    assert (info["state"], info["hosts"]) == ("finished", hosts)


@needs_hosts
@pytest.mark.parametrize("options, launch, ranks", [
    ("-N3 --gpus=12", "srun", 3),
    ("-N3 --gpus=6 --ntasks-per-gpu=1", "srun", 6),
    ("-N3 -n3 --export=NONE", "srun", 3),
    ("-N3 -n3 --export=NONE", "sh -c 'srun \"$@\"' script", 3),
    ("-N3 -n3", "srun --export=HOME", 3),
    ("-N1 -n2 : -N2 -n2 --gpus=2", "srun -n2 : -n2", 4),
])
def test_slurm_jobs_of_every_kind_are_traced(laggard, sbatch, options, launch, ranks):
    sbatch(options, f"{laggard} run --out t.lag -- {launch} {STEPPER}")
    require_whole(laggard, ranks, 3)


@needs_hosts
def test_the_side_step_may_use_all_of_a_nodes_cores(laggard, sbatch):
    script = f"srun {STEPPER}; until scontrol -o show step | grep Name=laggard; do sleep 0.1; done"
    said = sbatch("-N3 -n3 --exclusive --cpus-per-task=1", f"""
        export SRUN_CPUS_PER_TASK=1 SLURM_TRES_PER_TASK=cpu=1 SLURM_EXACT=1
        {laggard} run --out t.lag -- sh -c '{script}'""")
    assert " CPUs=6 " in said
    require_whole(laggard, 3, 3)


@needs_hosts
@pytest.mark.parametrize("job, launch", [
    ("PBS_NODEFILE=nodes", "mpiexec -n 6 --ppn 2"),
    ("", "mpiexec --hosts n0,n1,n2 --envnone -n 6 --ppn 2"),
    ("PBS_NODEFILE=nodes LAGGARD_RANKS=6", "sh -c 'mpiexec -n 6 --ppn 2 \"$@\"' script"),
    ("FLUX_URI=local:///run/flux FLUX_HOSTS=n0,n1,n2", "flux run -n6"),
])
def test_pals_and_flux_reach_every_host(laggard, site, tmp_path, job, launch):
    (tmp_path / "nodes").write_text("n0\nn0\nn1\nn1\nn2\nn2\n")
    site.run(f"PATH={STAND_INS}:$PATH REMOTE_SHELL={site.remote_shell} {job} "
             f"{laggard} run --out t.lag -- {launch} {STEPPER}", tmp_path)
    require_whole(laggard, 6, 3)


@needs_hosts
def test_mpich_that_passes_on_no_variables_gets_ours(laggard, site, tmp_path):
    site.run(f"{laggard} run --out t.lag -- mpirun.mpich -launcher ssh -launcher-exec {site.remote_shell} "
             f"-hosts n0,n1,n2 -genvnone -n 3 {STEPPER}", tmp_path)
    require_whole(laggard, 3, 3)


@needs_hosts
def test_ranks_on_hosts_that_nothing_reaches_are_named_while_they_run(laggard, site, tmp_path, wait_until):
    rank = f"PMI_SIZE=3 LAGGARD_RINGS=$LAGGARD_RINGS {BUILD}/stepper 3 10"
    (tmp_path / "launcher").write_text(f"""
        PMI_RANK=0 {rank}
        for number in 1 2; do {site.remote_shell} n$number "cd $PWD; PMI_RANK=$number {rank}"; done
        until grep --quiet heard said; do sleep 0.1; done""")
    site.start(f"{laggard} run --out t.lag -- sh launcher 2> said", tmp_path)
    said = wait_until(lambda: (tmp_path / "said").exists() and "heard" in (text := (tmp_path / "said").read_text())
                      and text)
    assert "ranks 1-2 cannot be heard" in said and "--host-launcher" in said


def test_a_launcher_that_is_not_supported_is_named_at_once_with_the_remedy(laggard, tmp_path):
    (tmp_path / "jsrun").write_text("#!/bin/sh\necho started >&2\n")
    (tmp_path / "jsrun").chmod(0o755)
    before_start = laggard("run", "--out", "t.lag", "--", "./jsrun").stderr.partition("started\n")[0]
    assert "other hosts" in before_start and "--host-launcher" in before_start


def test_flux_outside_an_allocation_is_refused(laggard):
    assert "inside flux batch" in laggard("run", "--out", "t.lag", "--", "flux", "run", "true", status=1).stderr


@pytest.fixture
def awkward(tmp_path, monkeypatch):
    """Gives later commands a file system with the named faults: see awkward_files.c."""
    library = build(tmp_path, "cc", PROGRAMS / "awkward_files.c", "-shared", "-fPIC")

    def choose(faults):
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("AWKWARD", faults)
        monkeypatch.setenv("AWKWARD_TRIGGER", str(tmp_path / "failing"))

    return choose


@unsanitized
def test_a_run_needs_neither_locks_nor_links_nor_fresh_lookups(laggard, awkward, tmp_path):
    awkward("locks links misses")
    assert "wrote t.lag: 1 rank" in laggard("run", "--out", "t.lag", "--", *STEPPER.split()).stderr
    require_steps(laggard, "t.lag", 1, STEPS)
    trace = (tmp_path / "t.lag").read_bytes()
    assert "exists already" in laggard("export", "t.lag", "--format", "npy", "--out", "t.lag", status=1).stderr
    assert (tmp_path / "t.lag").read_bytes() == trace and not list(tmp_path.glob("laggard-draft-*"))


def test_a_store_on_a_hosts_own_disk_restarts_whatever_the_host_was_called(stores, tmp_path):
    stores.await_three_copies()
    stores.kill(0)
    (tmp_path / "store0" / "lock-host").write_text("elsewhere")
    stores.start(0)
    stores.record("tide")
    stores.await_three_copies()


@unsanitized
@pytest.mark.parametrize("fault", ["locks", "local"])
def test_without_locks_a_stores_folder_still_has_one_user(laggard, awkward, wait_until, tmp_path, fault):
    awkward(fault)
    stores = Stores(laggard, wait_until)
    trace = stores.record("tide")
    stores.await_three_copies()
    intruder = "store", "--index", 0, "--data", "store0", "--listen", stores.free_address()
    assert "in use" in stores(*intruder, status=1).stderr

    stores.kill(0)
    claim = tmp_path / "store0" / "lock-host"
    shutil.copy(claim, tmp_path / "claim")
    claim.write_text("elsewhere")
    assert 'by a store on "elsewhere"' in stores(*intruder, status=1).stderr
    laggard("close", "--data", "store0", "--out", "again.lag")
    assert (tmp_path / "again.lag").read_bytes() == trace

    os.replace(tmp_path / "claim", claim)
    stores.start(0)
    stores.await_three_copies()
    stores.processes[0].terminate()
    laggard.finish(stores.processes[0])
    assert not claim.exists()


@unsanitized
def test_a_write_that_fails_only_at_close_does_not_count_as_saved(laggard, awkward, stores, wait_until, tmp_path):
    stores.await_three_copies()
    stores.kill(1)
    awkward("close")
    stores.start(1)
    stores.await_three_copies()
    (tmp_path / "failing").touch()
    trace = stores.record("tide")
    wait_until(lambda: "Input/output error" in stores.listing("store")[1]["problem"])
    (tmp_path / "failing").unlink()
    stores.await_three_copies()
    assert stores.log(1, "tide").read_bytes() == trace
