"""The Python package's interface for recording."""

import pickle
import sys

import pytest
from applications import MPIRUN, Trace, call
from under_test import BUILD, SOURCE, unsanitized

pytestmark = unsanitized

PACKAGE = {"PYTHONPATH": str(BUILD / "python")}
PROGRAM = """
import os, sys, threading, time
import laggard

@laggard.region("solve")
def solve(seconds):
    "Its own words."
    time.sleep(seconds)
    raise KeyError

cells = laggard.count("cells")
cells.set(2**40)
print(laggard.init(group="ocean"), solve.__doc__, "numpy" in sys.modules)
with laggard.region("loop"):
    for step in range(3):
        try:
            solve(0.02)
        except KeyError:
            time.sleep(0.01)
        with laggard.region("hälo", wait=True):
            time.sleep(0.01)
        laggard.region("elsewhere").add(2**33)
        laggard.count("tries").add(step)
        laggard.step(label=100 + step)
other = threading.Thread(target=laggard.region("on another thread")(time.sleep), args=[0.01])
other.start()
other.join()
laggard.finish()
"""


def test_untraced_it_does_nothing(tmp_path):
    done = call(sys.executable, "-c", PROGRAM, cwd=tmp_path, **PACKAGE)
    assert (done.stdout, done.stderr, list(tmp_path.iterdir())) == ("False Its own words. False\n", "", [])


@pytest.mark.parametrize("flags", [[], ["--no-mpi"]], ids=["preloaded", "own copy"])
def test_records_regions_steps_and_counts(tmp_path, package, flags):
    trace = Trace(tmp_path / "t.lag", [sys.executable, "-c", PROGRAM], flags, **PACKAGE)
    assert trace.run.stdout.startswith("True") and trace.states() == ["saved"] * 3
    assert [name for name, kind in trace.kinds().items() if kind == "wait"] == ["hälo"]
    totals = {name: times[0] for name, times in trace.totals_ns().items()}
    assert totals["solve"] >= 59e6 and totals["loop"] >= 29e6 and totals["hälo"] >= 29e6
    assert totals["elsewhere"] == 3 * 2**33 and not totals.get("on another thread")
    read = package.open(trace.path)
    assert list(read.groups) == ["ocean"]
    assert list(read.count_values(counts="cells")[:, 0]) == [2**40] * 3
    assert list(read.count_values(counts="tries")[:, 0]) == [0, 1, 2]


def test_shares_the_recorder_with_mpi4py(tmp_path):
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["openmpi"], "-n", "3", sys.executable, SOURCE / "examples/minimal.py"],
                  **PACKAGE)
    assert trace.states()[:50] == ["saved"] * 50 and len(trace.states()) <= 51 and trace.busiest("solve") == 1


def test_bad_input_raises_even_untraced(package):
    def generator():
        yield

    for error, attempt in [
            (ValueError, lambda: package.region("")), (ValueError, lambda: package.region("a\0b")),
            (ValueError, lambda: package.count("x" * 256)), (TypeError, lambda: package.region(generator)),
            (TypeError, lambda: package.region("a")(generator)), (TypeError, lambda: package.count("n").add(1.5)),
            (OverflowError, lambda: package.count("n").set(2**64 + 1)), (TypeError, lambda: package.init(1)),
            (ValueError, lambda: package.init(4, 4)), (ValueError, lambda: package.init(windoes="steps"))]:
        with pytest.raises(error):
            attempt()


def test_a_region_is_pickled_by_its_name(package):
    assert b"advect" in pickle.dumps(pickle.loads(pickle.dumps(package.region("advect"))))


WORKERS = """
import multiprocessing.pool, os, sys, time
import laggard

def work(rank, ending="returns"):
    laggard.init(rank, 2)
    for step in range(3):
        with laggard.region("solve"):
            time.sleep(0.01)
        laggard.step()
    all_have_begun.wait()
    if rank == 1 and ending == "raises":
        raise KeyError

def share(barrier):
    global all_have_begun
    all_have_begun = barrier

def alone(barrier, *arguments):
    share(barrier)
    work(*arguments)

if __name__ == "__main__":
    context = multiprocessing.get_context(sys.argv[1])
    barrier = context.Barrier(2)
    if sys.argv[2] == "pool":
        multiprocessing.pool.Pool._maintain_pool = staticmethod(lambda *_: None)  # It replaces no worker.
        with context.Pool(2, share, [barrier]) as pool:
            pool.map(work, range(2), 1)
            # The block's end sends this too, unless a worker is quicker to leave.
            for worker in multiprocessing.active_children():
                worker.terminate()
                worker.join()
                assert worker.exitcode == -15
            os._exit(0)
    workers = [context.Process(target=alone, args=(barrier, rank, sys.argv[2])) for rank in range(2)]
    [worker.start() for worker in workers]
    [worker.join() for worker in workers]
"""


@pytest.mark.parametrize("flags", [[], ["--no-mpi"]], ids=["preloaded", "own copy"])
@pytest.mark.parametrize("method, ending, state", [
    ("fork", "returns", "finished"), ("forkserver", "returns", "finished"), ("spawn", "returns", "finished"),
    ("fork", "pool", "finished"), ("fork", "raises", "interrupted")])
def test_workers_of_multiprocessing_finish_unless_they_fail(tmp_path, flags, method, ending, state):
    (tmp_path / "job.py").write_text(WORKERS)
    trace = Trace(tmp_path / "t.lag", [sys.executable, "job.py", method, ending], flags, **PACKAGE)
    info, = trace.read("info")
    assert (info["state"], info["ranks"], trace.states()[:3]) == (state, 2, ["saved"] * 3)
    assert [death["ranks"] for death in info["deaths"]] == ([[{"first": 1, "count": 1}]] if ending == "raises" else [])
