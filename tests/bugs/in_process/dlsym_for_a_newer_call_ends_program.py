#!/usr/bin/python3
"""An MPI program that asks dlsym whether its MPI has a newer call is ended with status 127.

Trigger: it uses MPI_Buffer_flush or MPI_Allreduce_c if dlsym finds it, and an older call if not (CONTROL=1 does not
ask).
"""
from lib.programs import CONTROL, build, call, give_up, mpirun, run, verdict

build(
    r"""
#include <dlfcn.h>
#include <mpi.h>
int main(int c, char** v) {
  int one = 1, sum;
  MPI_Init(&c, &v);
  int (*large)(const void*, void*, MPI_Count, MPI_Datatype, MPI_Op, MPI_Comm) =
      atoi(v[1]) ? dlsym(RTLD_DEFAULT, "MPI_Allreduce_c") : 0;
  int (*flush)(void) = atoi(v[1]) ? dlsym(RTLD_DEFAULT, "MPI_Buffer_flush") : 0;
  if (large)
    large(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  else
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (flush) flush();
  MPI_Finalize();
  return sum != 2;
}""",
    "-ldl",
)
command = [*mpirun(2), "./app", "0" if CONTROL else "1"]
if call(command).returncode:
    give_up("the program fails by itself")
done = run(command, must_succeed=False)
print(done.stderr[:300])
verdict(done.returncode == 0, "status 0, as without a tracer", f"status {done.returncode}")
