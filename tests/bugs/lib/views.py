"""What the scripts about the report and the viewer share."""

import json
import os
import re
import signal
import subprocess
import sys
import urllib.request
from contextlib import contextmanager
from pathlib import Path

import lib.case
from lib.case import CONTROL, RECORDER, judge, new_folder  # noqa: F401

LAGGARD, BUILD, SOURCE = map(Path, (lib.case.LAGGARD, lib.case.BUILD, lib.case.SOURCE))
NS_OF_UNIT = {"ns": 1, "us": 1e3, "µs": 1e3, "ms": 1e6, "s": 1e9}
MPIRUN = ["mpirun", "--bind-to", "none", "--oversubscribe"]
os.environ.update(OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1")


def main(check):
    """Runs `check` in a temporary folder. It returns whether all is right, what was expected, and what came."""

    def ask():
        right, expected, came = check()
        return right, f"expected {expected}; came {came}"

    os.chdir(new_folder())
    sys.exit(judge(ask))


def run(*words):
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, timeout=200)
    assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stderr[-600:]}"
    return done


def laggard(*words):
    return run(LAGGARD, *words).stdout


def report(trace, *words):
    return json.loads(laggard("report", trace, "--json", *words))


def simulate(trace, flags):
    laggard("simulate", *flags.split(), "--out", trace)
    return trace


def replay(trace, work_ns, *words):
    """Traces an array (steps, ranks, regions) of work, with a barrier after each step. NaN is a gap."""
    import numpy as np

    total = work_ns.sum(2, keepdims=True)
    wait = total.max(1, keepdims=True) - total + 2e5
    np.save(f"{trace}.npy", np.concatenate([work_ns, wait], 2) / 1e9)
    laggard("replay", f"{trace}.npy", "--wait-regions", work_ns.shape[2], "--out", trace, *words)
    return trace


def compile_c(compiler, text, recorder=False):
    Path("app.c").write_text(text)
    link = RECORDER if recorder else []
    run(compiler, "-O1", "-g", "app.c", "-o", "app", *link)


@contextmanager
def viewer(*traces):
    """Yields the page's address."""
    with subprocess.Popen(
        [LAGGARD, "view", *traces], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as process:
        try:
            url = process.stdout.readline().strip()
            assert url.startswith("http://127.0.0.1:"), "the viewer did not start"
            yield url
        finally:
            process.send_signal(signal.SIGINT)


def get_bytes(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as reply:
        return reply.read()


def get(url):
    return json.loads(get_bytes(url))


@contextmanager
def browser():
    """Yields the Page of the project's own tests, in headless Chromium."""
    sys.path.insert(0, str(SOURCE / "tests/viewer"))
    from viewer_page import Page, start_chromium

    with start_chromium() as chromium:
        yield Page(chromium)


def ns_in(text):
    number, unit = re.search(r"([\d.]+) (ns|us|µs|ms|s)\b", text).groups()
    return float(number) * NS_OF_UNIT[unit]


STOP_C = r"""
#include <laggard/laggard.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static int step, rank;
static void stop_if(const char* place, const char* chosen) {
  if (rank != 2 || step != 100 || strcmp(place, chosen) != 0) return;
  FILE* file = fopen("pid.new", "w");
  fprintf(file, "%d\n", getpid());
  fclose(file);
  rename("pid.new", "pid");
  raise(SIGSTOP);
}
int main(int argc, char** argv) {
  int size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  laggard_init(rank, size);
  int solve = laggard_region("solve", LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  for (step = 0; step < 200; ++step) {
    laggard_begin(solve);
    usleep(20000);
    stop_if("work", argv[1]);
    laggard_end(solve);
    laggard_begin(halo);
    stop_if("entering", argv[1]);
    MPI_Request request;
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    for (int done = 0; MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done;) usleep(200);
    stop_if("leaving", argv[1]);
    laggard_end(halo);
    laggard_step();
  }
  laggard_finish();
  MPI_Finalize();
}
"""


def stopped_run(place, seconds):
    """The report of four balanced ranks, of which one is stopped once, at `place`, for so long."""
    import time

    compile_c("mpicc", STOP_C, recorder=True)
    with subprocess.Popen(
        [LAGGARD, "run", "--out", "t.lag", "--", *MPIRUN, "-n", "4", "./app", place],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    ) as job:
        while not Path("pid").exists():
            assert job.poll() is None, "the job ended before its stop"
            time.sleep(0.01)
        time.sleep(seconds)
        os.kill(int(Path("pid").read_text()), signal.SIGCONT)
    assert job.returncode == 0
    found = report("t.lag")
    print(found["headline"], *(of["text"] for of in found["findings"]), sep="\n")
    return found


FINISH_C = r"""
#include <laggard/laggard.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank = atoi(argv[1]), steps = rank < 2 ? 200 : atoi(argv[2]);
  laggard_set("windows", "steps");
  laggard_init(rank, 4);
  int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < steps; ++step) {
    laggard_add(solve, 10000000);
    usleep(10000);
    laggard_step();
  }
  laggard_finish();
}
"""


def run_with_early_finishers():
    """Four ranks work 10 ms in each of 200 steps. Except in the control, two finish after 50."""
    compile_c("cc", FINISH_C, recorder=True)
    laggard(
        "run",
        "--out",
        "t.lag",
        "--",
        "sh",
        "-c",
        f"for r in 0 1 2 3; do ./app $r {200 if CONTROL else 50} & done; wait",
    )
    return "t.lag"
