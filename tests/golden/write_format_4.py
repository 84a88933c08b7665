"""Wrote the golden files of format 4 with the build of eddf2b5d, and those named 1.4.1 with that of 0f31ff5d.

    GOLDEN_OUT=FOLDER python3 -m pytest -n 8 -o 'python_functions=write_*' tests/golden/write_format_4.py

It borrows the tests' fixtures, but is no test. Never replace a golden file by a new one.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy
import pytest
from processes import descendants_of
from stores import Stores
from test_golden_store import ENDED_STEPS, KILLED_STEPS, PLAYED, SECRET
from under_test import BUILD, SOURCE

OUT = Path(os.environ["GOLDEN_OUT"]).resolve()
LAUNCHER = 'n=$1; shift; for r in $(seq 0 $((n - 1))); do PMI_RANK=$r PMI_SIZE=$n ./known_ranks "$@" & done; wait'


class GoldenStores(Stores):
    def start(self, index):
        if not self.processes:
            (self.laggard.folder / "cluster.json.secret").write_text(SECRET)
        super().start(index)

    def stop(self):
        self.await_three_copies()
        for process in self.processes.values():
            process.terminate()
            process.wait()


@pytest.fixture
def stores(laggard, wait_until):
    return GoldenStores(laggard, wait_until)


@pytest.fixture
def known_ranks(tmp_path):
    """A command that takes the number of ranks, and then the words of known_ranks.c."""
    subprocess.run(["cc", Path(__file__).with_name("known_ranks.c"), f"-I{SOURCE}/include", f"-L{BUILD}", "-llaggard",
                    f"-Wl,-rpath,{BUILD}", "-o", tmp_path / "known_ranks"], check=True)
    (tmp_path / "launch").write_text(LAUNCHER)
    return "sh", "launch"


def archive(name, folder, *members):
    subprocess.run(["tar", "-czf", OUT / name, *members], cwd=folder, check=True)


def write_lives(laggard, known_ranks):
    laggard("run", "--out", OUT / "lives-4.lag", "--tile-ranks", 8, "--",
            *known_ranks, 12, 200, 50, "1f0", "3f64", "5f100", "7w120", "9d150")


def write_ticks(laggard, known_ranks):
    laggard("run", "--out", OUT / "ticks-4.lag", "--", *known_ranks, 4, 100, 50, "1f30", "2d70",
            env=os.environ | {"LAGGARD_WINDOWS": "clock"})


def write_hang(laggard, known_ranks):
    laggard("run", "--out", OUT / "hang-4.lag", "--", *known_ranks, 4, 140, 100, "2h80")


def write_sampled(laggard):
    shutil.copy(SOURCE / "examples/slab.lammps", laggard.folder)
    laggard("run", "--out", OUT / "sampled-4.lag", "--mpi-bytes", "--", "mpirun", "--allow-run-as-root",
            "--oversubscribe", "--bind-to", "none", "-n", 3, "lmp", "-in", "slab.lammps")


def write_replays(laggard):
    subprocess.run([sys.executable, SOURCE / "tests/traces/waiting_ranks.py"], cwd=laggard.folder, check=True)
    random = numpy.random.default_rng(4)
    shape = numpy.load(laggard.folder / "noise.npy").shape[:2]
    numpy.save(laggard.folder / "cells.npy", random.integers(900, 1100, shape[1]) + random.integers(0, 60, shape))
    laggard("replay", "noise.npy", "--wait-regions", "2,3", "--counts", "cells=cells.npy", "--tile-ranks", 64,
            "--fan-in", 2, "--budget", "25kB", "--out", OUT / "widened-4.lag")
    numpy.save(laggard.folder / "many.npy", random.integers(1, 200, (2, 3, 700)) * 1000)
    laggard("replay", "many.npy", "--time-unit", "ns", "--out", OUT / "regions-4.lag")
    laggard("simulate", "--pattern", "noisy", "--ranks", 256, "--steps", 1500, "--budget", "20kB",
            "--out", OUT / "wide-4.lag")


def write_store(stores, laggard, wait_until):
    stores("simulate", *PLAYED, "--block-steps", 8, "--steps", ENDED_STEPS, "--run", "ended")
    job = laggard.start("simulate", *PLAYED, "--block-steps", 8, "--steps", 1000, "--steps-per-second", 1,
                        "--run", "killed", "--cluster", "cluster.json", "--work-dir", "work")
    wait_until(lambda: stores.listing("run").get("killed", {}).get("records", 0) > KILLED_STEPS // 8)
    for pid in [job.pid, *descendants_of(job.pid)]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    stores.stop()
    shutil.copytree(laggard.folder / "store1", OUT / "store-v4")


def lose_the_aggregator(stores, known_ranks, meanwhile, windows="steps"):
    """Four ranks take 100 steps of the run `tide`, whose first block is saved. Their agent seals the rest."""
    laggard = stores.laggard
    flags = ("--cluster", "cluster.json", "--run", "tide", "--aggregators", stores.free_address())
    (laggard.folder / "rings").mkdir(mode=0o700)
    aggregator = laggard.start("aggregator", *flags, "--index", 0)
    agent = laggard.start("agent", *flags, "--rings", "rings", "--rows", "rows", "--host", "n0")
    job = subprocess.Popen([*known_ranks, "4", "100", "50", "0p70"], cwd=laggard.folder,
                           env=os.environ | {"LAGGARD_RINGS": str(laggard.folder / "rings"),
                                             "LAGGARD_WINDOWS": windows})
    stores.wait_until(lambda: stores.listing("run").get("tide", {}).get("records", 0) > 1)
    aggregator.kill()
    meanwhile()
    (laggard.folder / "go").touch()
    job.wait()
    agent.terminate()
    agent.wait()


def write_kept_rows(stores, laggard, known_ranks):
    lose_the_aggregator(stores, known_ranks, stores.stop)
    archive("kept-rows-v4.tar.gz", laggard.folder, "rows", "store0", "store1")


def write_kept_ticks(stores, laggard, known_ranks):
    lose_the_aggregator(stores, known_ranks, stores.stop, "clock")
    archive("kept-ticks-v4.tar.gz", laggard.folder, "rows", "store0", "store1")


def write_segments(stores, laggard, known_ranks):
    lose_the_aggregator(stores, known_ranks, stores.await_three_copies)
    stores.stop()
    archive("segments-v4.tar.gz", laggard.folder, "store0", "store1", "store2")


def write_rows_of_run(stores, laggard, known_ranks, wait_until):
    job = laggard.start("run", "--cluster", "cluster.json", "--run", "tide", "--out", "tide.lag", "--no-mpi", "--",
                        *known_ranks, 4, 100, 50, "0p70", env=os.environ | {"LAGGARD_WINDOWS": "steps"})
    wait_until(lambda: stores.listing("run").get("tide", {}).get("records", 0) > 1)
    stores.stop()
    (laggard.folder / "go").touch()
    laggard.finish(job)
    next(laggard.folder.glob("*.rows")).rename(laggard.folder / "rows")
    archive("rows-of-run-v4.tar.gz", laggard.folder, "rows", "store0", "store1")
