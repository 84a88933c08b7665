#!/usr/bin/python3
"""One background thread makes a third of a perfectly even OpenMP loop `advect (idle threads)`, with a false finding.

Trigger: plain use: a rank has two OpenMP threads with equal work, and a thread that writes output for 5 ms in
every 100, which nobody waits for. That thread is counted as one of the loop's team. CONTROL=1 does not start it.
There is one rank, since threads that share a core do wait for each other.
"""
from lib.programs import CONTROL, build, mpirun, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
__attribute__((noipa)) void advect(void) {
#pragma omp parallel num_threads(2)
  burn(0.05);
}
__attribute__((noipa)) void compress(void) { burn(0.005); }
void* writer(void* unused) { for (;;) { compress(); usleep(95000); } }
int main(int c, char** v) {
  int level; pthread_t thread;
  MPI_Init_thread(&c, &v, MPI_THREAD_FUNNELED, &level);
  if (atoi(v[1])) pthread_create(&thread, 0, writer, 0);
  for (int step = 0; step < 200; ++step) { advect(); MPI_Barrier(MPI_COMM_WORLD); }
  MPI_Finalize();
}""",
    "-fopenmp",
)
print(run([*mpirun(1), "./app", str(int(not CONTROL))]).stderr)
show(seconds(0))
idle = seconds(0)["advect (idle threads)", "work"]
verdict(idle < 1.2, "next to none of 10 s in advect (idle threads)", f"{idle:.1f} s")
