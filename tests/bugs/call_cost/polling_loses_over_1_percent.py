#!/usr/bin/python3
"""A program that polls between small pieces of work loses far more than 1%.

Trigger: a loop like RandomAccess's, with one MPI_Testany for each random update of a large table (CONTROL=1: for
each 65,536). Within one traced process, rounds through the wrapper alternate with rounds that call MPI directly.
"""
from lib.programs import CONTROL, build, call, figures, mpirun, run, verdict

build(
    r"""
#include <mpi.h>
#include <dlfcn.h>
typedef int Testany(int, MPI_Request*, int*, int*, MPI_Status*);
static int order(const void* a, const void* b) { return (*(double*)a > *(double*)b) - (*(double*)a < *(double*)b); }
int main(int c, char** v) {
  enum { kRounds = 401 };
  const unsigned long size = 1 << 25, mask = atoi(v[1]) - 1;
  unsigned long *table = malloc(size * 8), random = 1;
  int in, index, done;
  MPI_Request request;
  double ratios[kRounds];
  memset(table, 1, size * 8);
  MPI_Init(&c, &v);
  MPI_Irecv(&in, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
  Testany* forms[2] = {dlsym(dlopen(v[2], RTLD_NOW | RTLD_NOLOAD), "PMPI_Testany"), MPI_Testany};
  for (int round = 0; round < kRounds; ++round) {
    double took[2];
    for (int turn = 0; turn < 2; ++turn) {
      const int form = turn ^ (round & 1);
      took[form] = -now();
      for (unsigned long i = 0; i < 50000; ++i) {
        random = random * 6364136223846793005 + 1442695040888963407;
        table[random >> 39] ^= random;
        if ((i & mask) == 0) forms[form](1, &request, &index, &done, MPI_STATUS_IGNORE);
      }
      took[form] += now();
    }
    ratios[round] = took[1] / took[0];
  }
  qsort(ratios, kRounds, sizeof *ratios, order);
  printf("= loss %f\n", 100 * (ratios[kRounds / 2] - 1));
  MPI_Send(&index, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Finalize();
}""".replace(
        "i < 50000", "i < " + ("1000000" if CONTROL else "50000")
    ).replace(
        "401", "101" if CONTROL else "401"
    ),
    "-ldl",
)
library = next(word for word in call(["ldd", "./app"]).stdout.split() if word.startswith("libmpi"))
loss = figures(
    run([*mpirun(1), "./app", "65536" if CONTROL else "1", library], OMPI_MCA_mpi_yield_when_idle="0").stdout
)["loss"]
verdict(loss <= 1, "a loss of at most 1%", f"{loss:.1f}% in the median round")
