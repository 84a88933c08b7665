/* Makes each kind of call after a tick has ended, between two stores to kMark, so that a trace of
 * its accesses shows what the calls touch. Link it with empty_mpi.c's library. */
#include <laggard/laggard.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int MPI_Init(int* argc, char*** argv);
int MPI_Barrier(int communicator);

static volatile char* const kMark = (char*)0x70000000;

#define COUNT(call) (usleep(100000), *kMark = 0, call, *kMark = 0)

int main(int argc, char** argv) {
  char name[32];
  int region = 0;
  (void)mmap((void*)kMark, 1, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  MPI_Init(&argc, &argv);
  for (int number = 0; number < 200; ++number) {
    snprintf(name, sizeof name, "region %d", number);
    if (number >= 195) COUNT(laggard_region(name, LAGGARD_WORK));
    region = laggard_region(name, LAGGARD_WORK);
    if (number < 35 || number >= 40) continue;
    laggard_begin(region);
    COUNT(laggard_end(region));
    COUNT(laggard_step());
    COUNT(MPI_Barrier(0));
  }
}
