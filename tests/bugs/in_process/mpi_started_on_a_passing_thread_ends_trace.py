#!/usr/bin/python3
"""If MPI is started on a thread that then ends, the trace ends there, and nothing says that the run went on.

Trigger: a set-up thread calls MPI_Init_thread, as when Python imports mpi4py on a loader thread. A run of 3 s is
saved as a complete one of some milliseconds, with no gap and no warning.
CONTROL=1 starts MPI on the main thread. It would do to say in one line that the rest was not recorded.
"""
from lib.programs import CONTROL, build, mpirun, run, seconds, verdict

build(
    r"""
#include <mpi.h>
static void* set_up(void* unused) { int level; MPI_Init_thread(0, 0, MPI_THREAD_MULTIPLE, &level); return 0; }
int main(int c, char** v) {
  pthread_t thread;
  if (atoi(v[1])) set_up(0); else pthread_create(&thread, 0, set_up, 0), pthread_join(thread, 0);
  for (int step = 0; step < 100; ++step) burn(0.03), MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
print(done.stderr)
saved = sum(seconds(0).values())
verdict(saved > 2 or "thread" in done.stderr, "3 s, or a word about the thread", f"{saved:.2f} s, and none")
