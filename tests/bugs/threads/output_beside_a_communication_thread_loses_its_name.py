#!/usr/bin/python3
"""Where the main thread sleeps both for another thread's MPI call and in output, the output loses time to the first.

Trigger: plain use. In each step the main thread sleeps while another makes the collective, and then in `write_output`.
CONTROL=1 makes the collective on the main thread.
"""
import json

from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#include <semaphore.h>
enum { STEPS = 150 };
static sem_t asked, answered;
static void* communicate(void* unused) {
  for (int step = 0; step < STEPS; ++step) { sem_wait(&asked); MPI_Barrier(MPI_COMM_WORLD); sem_post(&answered); }
  return 0;
}
__attribute__((noinline)) void solve(double seconds) { burn(seconds); }
__attribute__((noinline)) double write_output(void) { const double began = now(); usleep(20000); return now() - began; }
int main(int c, char** v) {
  int rank, level, alone = atoi(v[1]); pthread_t thread; double output = 0;
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!alone) pthread_create(&thread, 0, communicate, 0);
  for (int step = 0; step < STEPS; ++step) {
    solve(rank == 0 ? 0.04 : 0.01);
    if (alone) MPI_Barrier(MPI_COMM_WORLD); else sem_post(&asked), sem_wait(&answered);
    output += write_output();
    MPI_Pcontrol(1);
  }
  if (rank == 1) printf("= output %f\n", output);
  if (!alone) pthread_join(thread, 0);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
sums = seconds(1)
show(sums)
regions = json.loads(call([LAGGARD, "info", "--json", "t.lag"]).stdout)["regions"]
name = "write_output (off the processor)"
error = sum(of.get("sampling_error_ns", 0) for of in regions if of["name"] == name) / 1e9
saved, true = sums[name, "work"], figures(done.stdout)["output"]
verdict(abs(saved - true) <= error + 0.1, f"{true:.1f} s of output", f"{saved:.1f} +- {error} s")
