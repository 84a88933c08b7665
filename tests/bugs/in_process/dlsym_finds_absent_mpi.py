#!/usr/bin/python3
"""A program without MPI that asks dlsym for MPI_Init finds the wrapper, and goes on to crash.

Trigger: it takes MPI_Init as the sign of an MPI, and then calls MPI_Comm_rank, which has no wrapper and so is null
(CONTROL=1 runs with --no-mpi).
"""
from lib.programs import CONTROL, build, figures, run, verdict

build(
    r"""
#include <dlfcn.h>
int main(void) {
  int (*init)(int*, char***) = dlsym(RTLD_DEFAULT, "MPI_Init"),
                    (*rank_of)(int, int*) = dlsym(RTLD_DEFAULT, "MPI_Comm_rank"), rank = 0;
  if (init) {
    init(0, 0);
    rank_of(0x44000000, &rank);
  }
  printf("= parallel %d\n", init != 0);
}""",
    "-ldl",
    compiler="cc",
)
done = run(["./app"], *(["--no-mpi"] if CONTROL else []), must_succeed=False)
verdict(
    done.returncode == 0 and figures(done.stdout) == {"parallel": 0},
    "status 0 and no MPI, as without a tracer",
    f"status {done.returncode} and {figures(done.stdout)}",
)
