#!/usr/bin/python3
"""A module with Laggard calls that is loaded after MPI_Init has its added times counted twice, and loses its steps.

Trigger: plain use: `from mpi4py import MPI; import solver`, or here a driver's dlopen. The module calls
laggard_init, sets up for 5 s, and then in each of 20 steps works for 0.1 s, which it measures itself and gives to
laggard_add.
CONTROL=1 loads the module before MPI_Init.
"""
import collections

from lib.programs import CONTROL, RECORDER, build, mpirun, of_kind, rows, run, seconds, show, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <mpi.h>
void solve(void) {
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const int advect = laggard_region("advect", LAGGARD_WORK);
  usleep(5000000);
  for (int step = 0; step < 20; ++step) {
    double begun = now();
    burn(0.1);
    laggard_add(advect, (now() - begun) * 1e9);
    MPI_Barrier(MPI_COMM_WORLD);
    laggard_step();
  }
}""",
    *RECORDER,
    "-shared",
    "-fPIC",
    out="solver.so",
)
build(
    r"""
#include <dlfcn.h>
#include <mpi.h>
int main(int c, char** v) {
  if (atoi(v[1])) dlopen("./solver.so", RTLD_NOW);
  MPI_Init(&c, &v);
  double begun = now();
  ((void (*)(void))dlsym(dlopen("./solver.so", RTLD_NOW), "solve"))();
  fprintf(stderr, "it took %.1f s\n", now() - begun);
  MPI_Finalize();
}""",
    "-ldl",
)
print(run([*mpirun(2), "./app", str(int(CONTROL))]).stderr)
sums = seconds(0)
show(sums)
cuts = collections.Counter(cut for _, cut in {(row["first_step"], row["cut"]) for row in rows()})
verdict(
    len(cuts) == 1 and 20 <= sum(cuts.values()) <= 21 and of_kind(sums, "work") < sums["advect", "work"] + 1,
    "the module's 20 steps, perhaps a last one, and just its own work",
    f"{dict(cuts)}, with {of_kind(sums, 'work'):.1f} s of work",
)
