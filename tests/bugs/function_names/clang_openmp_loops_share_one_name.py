#!/usr/bin/python3
"""Built with clang, all OpenMP loops of a program are one region, `.omp_outlined`, which the report then blames.

Trigger: plain use: clang -fopenmp. Rank 1 is slow only in ice(). Clang 14 calls each loop's body `.omp_outlined.`,
`.omp_outlined..1` and so on, and function_name() cuts them all to one name. CONTROL=1 builds with gcc.
"""
import os

from lib.programs import CONTROL, build, mpirun, run, seconds, show, verdict

os.environ["OMPI_CC"] = os.environ["MPICH_CC"] = "gcc" if CONTROL else "clang"
build(
    r"""
#include <mpi.h>
int rank;
__attribute__((noinline)) void advect(void) {
#pragma omp parallel
  burn(0.02);
}
__attribute__((noinline)) void ice(void) {
#pragma omp parallel
  burn(rank == 1 ? 0.02 : 0.005);
}
int main(int c, char** v) {
  int level;
  MPI_Init_thread(&c, &v, MPI_THREAD_FUNNELED, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 200; ++step) { advect(); ice(); MPI_Barrier(MPI_COMM_WORLD); }
  MPI_Finalize();
}""",
    "-fopenmp",
)
print(run([*mpirun(2), "./app"], OMP_NUM_THREADS="2").stderr)
sums = seconds(1)
show(sums)
ice = sum(value for (name, _), value in sums.items() if "ice" in name)
verdict(ice > 2, "about 4 s in ice", f"{ice:.1f} s, and {sums['.omp_outlined', 'work']:.1f} s in .omp_outlined")
