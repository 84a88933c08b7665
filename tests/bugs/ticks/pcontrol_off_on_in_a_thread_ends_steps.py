#!/usr/bin/python3
"""One MPI_Pcontrol(0) and (1) on a helper thread makes a program with steps of its own lose its steps.

Trigger: a program that marks its steps has an output thread, which once switches profiling off and on again.
CONTROL=1 makes the two calls on the main thread.
"""
from lib.programs import CONTROL, build, mpirun, run, verdict

build(
    r"""
#include <mpi.h>
static void* output(void* unused) { MPI_Pcontrol(0); usleep(1000); MPI_Pcontrol(1); return 0; }
int main(int c, char** v) {
  int level; pthread_t thread;
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &level);
  for (int step = 0; step < 12; ++step) {
    burn(0.25);
    if (step == 2 && atoi(v[1])) output(0);
    else if (step == 2) pthread_create(&thread, 0, output, 0), pthread_join(thread, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
last = done.stderr.strip().splitlines()[-1]
verdict(" 12 steps" in last, "12 steps", last)
