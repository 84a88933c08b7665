"""Builds timings with a known truth, replays them, reads answers."""
import json
import os
import subprocess

import numpy as np

import lib.case
from lib.case import CONTROL, LAGGARD, give_up, new_folder  # noqa: F401

FOLDER = new_folder()
setup_failed = give_up
_count = 0


def laggard(*args, check=True, timeout=600):
    done = subprocess.run([LAGGARD, *map(str, args)], capture_output=True, text=True, timeout=timeout)
    if check and done.returncode != 0:
        setup_failed(f"{args}: status {done.returncode}: {done.stderr[-500:]}")
    return done


def noisy(rng, shape, ms, share=0.01):
    """Milliseconds with a little independent noise."""
    return ms * (1 + share * rng.standard_normal(shape, dtype=np.float32))


def with_barrier(work, transfer_ms=1.0):
    """Adds a last column, in which all wait for the step's slowest. Times are in milliseconds."""
    total = work.sum(axis=2, keepdims=True)
    return np.concatenate([work, total.max(axis=1, keepdims=True) - total + transfer_ms], axis=2)


def wall_ms(work, transfer_ms=1.0):
    return float(np.nansum(work.sum(axis=2, dtype=np.float64).max(axis=1) + transfer_ms))


def replay(ms, names, *flags, waits=("barrier",)):
    """Replays (steps, ranks, regions) of milliseconds, and returns the trace's path."""
    global _count
    _count += 1
    path = os.path.join(FOLDER, f"t{_count}")
    np.save(path + ".npy", ms)
    waits = [name for name in waits if name in names]
    laggard(
        "replay",
        path + ".npy",
        "--time-unit",
        "ms",
        "--region-names",
        ",".join(names),
        *(["--wait-regions", ",".join(waits)] if waits else []),
        "--out",
        path + ".lag",
        *flags,
    )
    os.remove(path + ".npy")
    return path + ".lag"


def hosts_of(ranks, each):
    """The flags that put so many consecutive ranks on each host."""
    path = os.path.join(FOLDER, "hosts")
    with open(path, "w") as out:
        out.writelines(f"n{rank // each}\n" for rank in range(ranks))
    return "--host-file", path


def report(trace, *flags):
    return json.loads(laggard("report", trace, "--json", *flags).stdout)


def kept(name):
    """One of the traces of real programs that are kept in traces/."""
    return os.path.join(os.path.dirname(os.path.abspath(__file__)), "traces", name + ".lag")


def findings_of_kept(name):
    return report(kept(name))["findings"]


def share_of_turns(answer):
    return sum(of["ns"] for of in answer["account"] if of["part"] == "turns") / answer["wall_ns"]


def stragglers(trace, *flags):
    return [json.loads(line) for line in laggard("stragglers", trace, "--json", *flags).stdout.splitlines()]


def show(*args):
    done = laggard(*args, check=False)
    print(done.stdout + done.stderr, flush=True)


def verdict(bug, expected, came):
    lib.case.verdict(not bug, expected, came)


def even_work(rng, steps, ranks, ms, share=0.01):
    """(steps, ranks, regions) in which every rank takes about `ms` in each region."""
    return np.stack([noisy(rng, (steps, ranks), np.float32(each), share) for each in ms], axis=2)


def trace_of(work, *flags):
    """Replays that work with a barrier at each step's end. Its regions are r0, r1, ..."""
    return replay(with_barrier(work), [f"r{i}" for i in range(work.shape[2])] + ["barrier"], *flags)


def trace_with_ends(work, ends):
    """The same, where each rank finishes after its number of steps."""
    global _count
    _count += 1
    path = os.path.join(FOLDER, f"t{_count}")
    for rank, end in enumerate(ends):
        work[end:, rank] = 0
    with open(path + ".csv", "w") as out:
        print("first_step,steps,rank,region,kind,ns,finished", file=out)
        for (step, rank, region), ms in np.ndenumerate(with_barrier(work)):
            rest = "0,1" if step >= ends[rank] else f"{int(ms * 1e6)},"
            print(f"{step},1,{rank},r{region},{'wait' if region == work.shape[2] else 'work'},{rest}", file=out)
    laggard("replay", path + ".csv", "--out", path + ".lag")
    return path + ".lag"


def flowing(text):
    return " ".join(text.split())


PLAYER = r"""
#include <laggard/laggard.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int steps = atoi(argv[2]), ranks = atoi(argv[3]), regions = atoi(argv[4]);
  int meets = atoi(argv[5]), untimed = atoi(argv[6]), ids[64];
  double* ms = malloc(8L * steps * ranks * regions);
  if (!fread(ms, 8, 1L * steps * ranks * regions, fopen(argv[1], "rb"))) return 1;
  pthread_barrier_t* barrier = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared);
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(barrier, &shared, ranks);
  for (int rank = 0; rank < ranks; ++rank) {
    if (fork()) continue;
    laggard_init(rank, ranks);
    for (int k = 0; k < regions; ++k) {
      char name[16];
      sprintf(name, "r%d", k);
      if (k != untimed) ids[k] = laggard_region(name, LAGGARD_WORK);
    }
    int wait = laggard_region("barrier", LAGGARD_WAIT);
    pthread_barrier_wait(barrier);
    for (int step = 0; step < steps; ++step) {
      for (int k = 0; k < regions; ++k) {
        long ns = ms[(1L * step * ranks + rank) * regions + k] * 1e6;
        struct timespec pause = {ns / 1000000000, ns % 1000000000};
        if (ns == 0) continue;
        if (k != untimed) laggard_begin(ids[k]);
        nanosleep(&pause, 0);
        if (k != untimed) laggard_end(ids[k]);
      }
      if (meets) { laggard_begin(wait); pthread_barrier_wait(barrier); laggard_end(wait); }
      laggard_step();
    }
    laggard_finish();
    return 0;
  }
  while (wait(0) > 0) {}
}
"""


def run_for_real(work, barrier=True, untimed=-1):
    """Real processes sleep for these milliseconds under `laggard run`. Returns the trace and what was said."""
    global _count
    _count += 1
    build, path = os.path.dirname(LAGGARD), os.path.join(FOLDER, f"real{_count}")
    open(path + ".c", "w").write(PLAYER)
    if (
        subprocess.run(
            [
                "cc",
                path + ".c",
                "-I",
                os.path.join(os.path.dirname(build), "include"),
                "-L",
                build,
                "-llaggard",
                "-lpthread",
                "-Wl,-rpath," + build,
                "-o",
                path,
            ]
        ).returncode
        != 0
    ):
        setup_failed("cc")
    work.astype("f8").tofile(path + ".ms")
    said = laggard("run", "--out", path + ".lag", "--", path, path + ".ms", *work.shape, int(barrier), untimed)
    return path + ".lag", flowing(said.stderr)


MPI_HEAD = r"""
#include <mpi.h>
#include <stdlib.h>
#include <time.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec * 1e-9; }
#define SPIN(name) __attribute__((noinline)) void name(double ms) { double end = now() + ms / 1e3; \
  volatile double x = 1; while (now() < end) for (int i = 0; i < 20000; ++i) x *= 1.0000001; }
SPIN(advect) SPIN(solve) SPIN(output)
static void meet(void) { double x = 1, y; MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD); }
int main(int argc, char** argv) { int rank; MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
"""


def run_unmodified(body):
    """Two ranks of an MPI program that knows nothing of the tracer. Returns the trace."""
    global _count
    _count += 1
    path = os.path.join(FOLDER, f"mpi{_count}")
    open(path + ".c", "w").write(MPI_HEAD + body + " MPI_Finalize(); }\n")
    if subprocess.run(["mpicc", "-O1", "-g", path + ".c", "-o", path]).returncode != 0:
        setup_failed("mpicc")
    os.environ.update(OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1")
    laggard("run", "--out", path + ".lag", "--", "mpirun", "--bind-to", "none", "--oversubscribe", "-n", 2, path)
    return path + ".lag"


def seconds_by_rank_and_region(trace, *flags):
    sums = {}
    for line in laggard("export", trace, "--format", "jsonl", *flags).stdout.splitlines():
        row = json.loads(line)
        if row.get("region"):
            sums[row["rank"], row["region"]] = sums.get((row["rank"], row["region"]), 0) + row["ns"] / 1e9
    if not any(region == "advect" for _, region in sums):
        setup_failed("no functions were named; sampling needs perf_event_open")
    return sums
