#!/usr/bin/python3
"""A lost core or a stop is dated too early, or priced far below what it cost.

Trigger: two ranks compute for 20 ms in each step. From step 150 to 200 a busy process shares rank 1's core, and in
step 300 it is stopped for 2 s while it waits in MPI. The program times both. CONTROL=1 asks only for the stop.
"""
import json
import os

from lib.programs import CONTROL, LAGGARD, build, call, figures, give_up, mpirun, run, verdict

build(
    r"""
#include <mpi.h>
#include <sched.h>
#include <signal.h>
#include <sys/wait.h>
static double ran(void) {
  struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec + t.tv_nsec * 1e-9;
}
__attribute__((noipa)) void advect(double seconds) { for (double end = ran() + seconds; ran() < end;) burn(1e-4); }
int main(int c, char** v) {
  int rank, own = getpid(), pids[2], busy = 0; double took[400]; cpu_set_t core;
  MPI_Init(&c, &v); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  CPU_ZERO(&core); CPU_SET(atoi(v[1 + rank]), &core); sched_setaffinity(0, sizeof core, &core);
  MPI_Allgather(&own, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  for (int step = 0; step < 400; ++step) {
    took[step] = -now();
    if (rank == 1 && step == 150 && (busy = fork()) == 0) { burn(60); _exit(0); }
    if (rank == 1 && step == 200) kill(busy, SIGKILL);
    advect(0.02);
    if (rank == 0 && step == 300) advect(0.005), kill(pids[1], SIGSTOP);
    if (rank == 0 && step == 300 && fork() == 0) { sleep(2); kill(pids[1], SIGCONT); _exit(0); }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
    took[step] += now();
  }
  double shared = 0, others = 0;
  for (int step = 0; step < 400; ++step)
    if (step < 300 || step > 301) *(step >= 150 && step < 200 ? &shared : &others) += took[step] - 0.02;
  if (rank == 0) printf("= shared %f\n= others %f\n", shared, others);
  MPI_Finalize();
}"""
)
cores = sorted(os.sched_getaffinity(0))[-2:]
if len(cores) < 2:
    give_up("this needs two cores")
done = run([*mpirun(2), "./app", *map(str, cores)], OMPI_MCA_mpi_yield_when_idle="0")
print(done.stderr)
findings = json.loads(call([LAGGARD, "report", "t.lag", "--json"]).stdout)["findings"]
own = figures(done.stdout)


def is_told(kind, step, seconds):
    """From within 0.2 s of its start, and priced within twofold."""
    return any(of["kind"] == kind and of["ranks"] == [1] and abs(of["first_step"] - step) <= 10
               and 0.5 < of["lost_ns"] / 1e9 / seconds < 2 for of in findings)


# Where others take the cores too, the spell is no cause by itself.
has_core = CONTROL or own["others"] > own["shared"] or is_told("core_taken", 150, own["shared"])
verdict(has_core and is_told("stopped", 300, 2), f"a lost core for {own['shared']:.1f} s, and a stop for 2 s",
        [of["text"] for of in findings])
