/* Two functions do nothing but wait for a GPU. With an argument they sleep meanwhile. */
#include <mpi.h>
#ifdef OWN_REGIONS
#include <laggard/laggard.h>
#endif

#ifndef USE_GPU
#define USE_GPU cuStreamSynchronize
#endif
int USE_GPU(int ms, int sleeps);

static volatile int results;

__attribute__((noinline)) void advect(int sleeps) { results += USE_GPU(15, sleeps); }
__attribute__((noinline)) void diffuse(int sleeps) { results += USE_GPU(45, sleeps); }

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 80; ++step) {
#ifdef OWN_REGIONS
    const int region = laggard_region("kernels", LAGGARD_WORK);
    laggard_begin(region);
    advect(argc > 1);
    laggard_end(region);
    laggard_step();
#else
    advect(argc > 1);
    diffuse(argc > 1);
#endif
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
