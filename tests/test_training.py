"""`laggard run` traces unmodified PyTorch jobs, and does not harm them. They use conda-forge's PyTorch, with gloo."""

import json
import lzma
import sys

import pytest
from applications import PROGRAMS, Trace, call
from under_test import BUILD, LAGGARD, SOURCE, TORCH, unsanitized

pytestmark = unsanitized

JOBS = PROGRAMS / "torch_jobs.py"
# Each job makes four steps, and what follows them is one more.
STEPS = 5
PAUSE_NS = 250e6
PHASES = {"set-up", "forward", "backward", "optimizer", "other work"}


@pytest.fixture(autouse=True)
def one_thread_a_rank(torch, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "1")


def torchrun(*words, ranks=2):
    return [TORCH / "torchrun", "--standalone", "--local-addr=127.0.0.1", f"--nproc-per-node={ranks}", *words]


def results(folder):
    return [json.loads((folder / f"{rank}.json").read_text()) for rank in range(2)]


problems = pytest.mark.parametrize("problem, region", [
    ("loader", "loading data"), ("long", "backward"), ("garbage", "garbage collection")])


@problems
def test_a_problem_is_booked_to_its_rank_and_phase(tmp_path, problem, region):
    trace = Trace(tmp_path / "t.lag",
                  torchrun(SOURCE / "examples/train.py", "--problem", problem, "--steps=40", ranks=4))
    assert trace.states() == ["saved"] * 41
    assert trace.busiest(region) == 2


@problems
def test_the_first_finding_names_the_rank_and_the_phase(laggard, tmp_path, problem, region):
    """These are exports of real runs of that example. In a live run on a busy machine, lost cores can cost more."""
    (tmp_path / "t.csv").write_bytes(lzma.decompress((SOURCE / f"tests/traces/training/{problem}.csv.xz").read_bytes()))
    laggard("replay", "t.csv", "--out", "t.lag")
    first = laggard.json("report", "t.lag")[0]["findings"][0]
    assert (first["ranks"], first["region"]) == ([2], region)


def test_time_in_collectives_is_waiting(tmp_path):
    trace = Trace(tmp_path / "t.lag", torchrun(JOBS, "waits"))
    kinds, totals = trace.kinds(), trace.totals_ns()
    for wait in "broadcast in forward", "all_reduce in backward", "all_reduce", "wait":
        assert kinds[wait] == "wait"
        assert totals[wait][0] > PAUSE_NS  # It waited through four.
    assert totals["backward"][1] >= 4 * PAUSE_NS


# The jobs share a launch, since PyTorch starts slowly. Each new optimizer ends steps from its second one on.
@pytest.mark.parametrize("steps", [
    {"two_optimizers": 4, "accumulation": 3, "exceptions": 3, "loaders": 3 * 3, "copies": 3},
    {"compiled": 4, "compiled_step": 3, "sharded": 3}], ids=["eager", "compiled"])
def test_the_job_computes_what_it_does_untraced(tmp_path, steps):
    call(*torchrun(JOBS, *steps), cwd=tmp_path)
    untraced = results(tmp_path)
    trace = Trace(tmp_path / "t.lag", torchrun(JOBS, *steps))
    assert results(tmp_path) == untraced
    assert [path.name for path in tmp_path.glob("*.lag")] == ["t.lag"]
    assert trace.states() == ["saved"] * (sum(steps.values()) + 1)
    assert PHASES <= set(trace.kinds()) and "wait" in trace.kinds().values()
    assert "laggard: ignored" not in trace.run.stderr and "_laggard_torch" not in trace.run.stderr
    assert trace.read("info")[0]["unbalanced_calls"] == 0
    if "exceptions" in steps:
        assert trace.totals_ns()["other work"][0] >= PAUSE_NS


def test_the_hosts_time_blames_nobody_if_the_tensors_are_on_a_device(tmp_path):
    trace = Trace(tmp_path / "t.lag", torchrun(JOBS, "on_device"))
    assert len(trace.states()) == 41
    assert set(trace.kinds()) <= {"set-up", "loading data", "garbage collection"}


def test_each_attempt_of_torchrun_gets_a_trace(tmp_path):
    first = Trace(tmp_path / "t.lag", torchrun("--max-restarts=1", JOBS, "failing_once"))
    assert "KeyError: 'planted'" in first.run.stderr
    assert first.states() == ["saved"] * (STEPS - 1)
    second, = set(tmp_path.glob("*.lag")) - {first.path}
    assert Trace.of_file(second).states() == ["saved"] * STEPS


def test_ranks_that_the_program_spawns_in_a_virtual_environment(tmp_path):
    call(TORCH / "python", "-m", "venv", "--without-pip", "--system-site-packages", tmp_path / "venv")
    trace = Trace(tmp_path / "t.lag", ["sh", "-c", f"PYTHONPATH=. venv/bin/python {JOBS} spawn"])
    assert trace.read("info")[0]["ranks"] == 2 and trace.states() == ["saved"] * STEPS


def test_workers_without_a_process_group_are_ranks_and_their_tools_are_not(tmp_path):
    trace = Trace(tmp_path / "t.lag", torchrun(JOBS, "no_group"))
    assert list(tmp_path.glob("*.lag")) == [trace.path]
    assert trace.read("info")[0]["ranks"] == 2 and trace.states() == ["saved"] * (STEPS - 1)


@pytest.mark.parametrize("variables", [{}, {"OWN_SET_UP": "1"}], ids=["steps only", "set-up too"])
def test_the_programs_own_steps_replace_the_optimizers(tmp_path, variables):
    trace = Trace(tmp_path / "t.lag", torchrun(JOBS, "own_steps"), PYTHONPATH=str(BUILD / "python"), **variables)
    assert ("other work" in trace.kinds()) == (not variables)
    assert trace.states() == ["saved"] * STEPS
    assert {region["name"]: region.get("parent") for region in trace.read("info")[0]["regions"]}["forward"] == "epoch"


def test_no_torch_leaves_it_alone(tmp_path):
    assert not Trace(tmp_path / "t.lag", torchrun(JOBS, "no_group"), ["--no-torch"]).path.exists()


SURROUNDINGS = """
import os, sys
print(sys.path, repr(os.environ.get("PYTHONPATH")), sys.modules.get("sitecustomize"), sorted(sys.modules))
"""


@pytest.mark.parametrize("python", [sys.executable, TORCH / "python"], ids=["system", "conda"])
@pytest.mark.parametrize("path", [None, "", "own", "broken:own"])
def test_a_python_without_torch_sees_no_change(tmp_path, monkeypatch, python, path):
    for folder, text in ("own", "print('own sitecustomize')"), ("broken", "import no_such_module"):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "sitecustomize.py").write_text(text)
    monkeypatch.delenv("PYTHONPATH", raising=False) if path is None else monkeypatch.setenv("PYTHONPATH", path)
    untraced = call(python, "-c", SURROUNDINGS, cwd=tmp_path)
    traced = call(LAGGARD, "run", "--", python, "-c", SURROUNDINGS, cwd=tmp_path)
    assert traced.stdout == untraced.stdout and traced.stderr.startswith(untraced.stderr + "laggard: ")


def test_an_unknown_torch_runs_untraced_and_says_so(tmp_path):
    (tmp_path / "torch.py").write_text("answer = 42")
    done = call(LAGGARD, "run", "--", sys.executable, "-c", "import torch; print(torch.answer)", cwd=tmp_path)
    assert done.stdout == "42\n" and done.stderr.count("this PyTorch is not traced") == 1
