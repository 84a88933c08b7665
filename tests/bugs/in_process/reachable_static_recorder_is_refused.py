#!/usr/bin/python3
"""`--mpi` times no MPI calls of a program whose library was linked with liblaggard.a, though it can reach them.

Trigger: the model is a shared library that was linked with liblaggard.a in the plain way. Its calls go through the
loader to the preloaded recorder, so there is only one. A program that was linked with the release's liblaggard.a
and -rdynamic is refused too. `run` says so, but the waits are work, and a program without laggard_init gets no
trace.
CONTROL=1 links the library with the shared recorder.
"""
from lib.programs import BUILD, CONTROL, RECORDER, WORK, build, mpirun, of_kind, run, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#include <laggard/laggard.h>
void model(void) {
  int rank;
  MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) {
    laggard_begin(solve);
    usleep(rank == 1 ? 60000 : 10000);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_end(solve);
    laggard_step();
  }
  MPI_Finalize();
}""",
    "-shared",
    "-fPIC",
    *(RECORDER if CONTROL else [RECORDER[0], f"{BUILD}/liblaggard.a"]),
    out="libmodel.so",
)
build("void model(void); int main(void) { model(); }", "-L.", "-lmodel", f"-Wl,-rpath,{WORK}")
print(run([*mpirun(2), "./app"], "--mpi").stderr)
sums = seconds(0)
show(sums)
verdict(of_kind(sums, "wait") > 0.3, "rank 0 to have about 1 s of waits", f"{of_kind(sums, 'wait'):.2f} s")
