#!/usr/bin/python3
"""After a poll, a sleep whose argument is a bad pointer kills the program. Untraced, it only fails with EFAULT.

Promise: M2 and R2: tracing does not change what a program does.
Trigger: the poll before it. CONTROL=1 leaves that out.
"""
from lib.programs import CONTROL, build, mpirun, run, verdict

build(r"""
#include <mpi.h>
int main(int c, char** v) {
  int found;
  MPI_Init(&c, &v);
  if (atoi(v[1])) MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  struct timespec* volatile bad = (struct timespec*)8;
  int result = nanosleep(bad, 0);
  MPI_Finalize();
  return result != -1;
}""")
status = run([*mpirun(1), "./app", str(int(not CONTROL))], must_succeed=False).returncode
verdict(status == 0, "status 0", status)
