#!/usr/bin/python3
"""While one nonblocking write is outstanding, each call on many requests costs far more than 10 us in the wrapper.

Trigger: a checkpoint is begun with MPI_File_iwrite_at and waited for later. Meanwhile the program calls
MPI_Testsome (or Waitany, Waitsome...) on 2,000 requests. Rounds through the wrapper alternate with direct ones.
CONTROL=1 completes the write first.
"""
from lib.programs import CONTROL, build, call, figures, mpirun, run, verdict

build(
    r"""
#include <mpi.h>
#include <dlfcn.h>
typedef int Testsome(int, MPI_Request*, int*, int*, MPI_Status*);
enum { kRequests = 2000 };
static MPI_Request requests[kRequests];
static int in[kRequests], places[kRequests];
int main(int c, char** v) {
  MPI_File file; MPI_Request write; int count; double least[2] = {1, 1};
  MPI_Init(&c, &v);
  MPI_File_open(MPI_COMM_SELF, "checkpoint", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_iwrite_at(file, 0, v[0], 1, MPI_CHAR, &write);
  if (atoi(v[1])) MPI_Wait(&write, MPI_STATUS_IGNORE);
  for (int i = 0; i < kRequests; ++i) MPI_Irecv(&in[i], 1, MPI_INT, 0, i, MPI_COMM_WORLD, &requests[i]);
  Testsome* forms[2] = {dlsym(dlopen(v[2], RTLD_NOW | RTLD_NOLOAD), "PMPI_Testsome"), MPI_Testsome};
  for (int round = 0; round < 4000; ++round) {
    double took = -now();
    forms[round % 2](kRequests, requests, &count, places, MPI_STATUSES_IGNORE);
    if ((took += now()) < least[round % 2]) least[round % 2] = took;
  }
  printf("= direct %f\n= wrapped %f\n", 1e6 * least[0], 1e6 * least[1]);
  for (int i = 0; i < kRequests; ++i) MPI_Send(&i, 1, MPI_INT, 0, i, MPI_COMM_WORLD);
  MPI_Waitall(kRequests, requests, MPI_STATUSES_IGNORE);
  MPI_Wait(&write, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  MPI_Finalize();
}""",
    "-ldl",
)
library = next(word for word in call(["ldd", "./app"]).stdout.split() if word.startswith("libmpi"))
us = figures(run([*mpirun(1), "./app", str(int(CONTROL)), library], OMPI_MCA_mpi_yield_when_idle="0").stdout)
verdict(
    us["wrapped"] - us["direct"] < 10,
    f"the quickest call to take under 10 us more than {us['direct']:.1f} us",
    f"{us['wrapped']:.1f} us",
)
