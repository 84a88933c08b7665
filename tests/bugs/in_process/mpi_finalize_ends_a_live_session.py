#!/usr/bin/python3
"""MPI_Finalize ends the trace although an MPI session goes on. The rest of the run is missing, and nothing marks
it.

Trigger: a program works in an MPI 4 session, and a library in it calls MPI_Init and, after 10 of 50 steps,
MPI_Finalize (CONTROL=1 leaves those two out). It needs MPICH 4.
"""
import os
from lib.programs import CONTROL, build, mpirun, of_kind, run, seconds, verdict

os.environ["MPI"] = "mpich"

build(
    r"""
#include <mpi.h>
int main(int c, char** v) {
  int rank, mixes = atoi(v[1]);
  MPI_Session session;
  MPI_Group group;
  MPI_Comm comm;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, "model", MPI_INFO_NULL, MPI_ERRORS_RETURN, &comm);
  MPI_Comm_rank(comm, &rank);
  if (mixes) MPI_Init(&c, &v);
  for (int step = 0; step < 50; ++step) {
    if (mixes && step == 10) MPI_Finalize();
    burn(rank ? 0.04 : 0.02);
    MPI_Barrier(comm);
  }
  MPI_Comm_free(&comm);
  MPI_Group_free(&group);
  MPI_Session_finalize(&session);
}"""
)
print(run([*mpirun(2), "./app", "0" if CONTROL else "1"]).stderr)
work = of_kind(seconds(1), "work")
verdict(work > 1.9, "2.0 s of work on rank 1", f"{work:.2f} s")
