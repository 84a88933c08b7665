/* What a loop loses that polls after each small piece of work. Within one traced process, rounds
 * that call MPI_Testany as a program does alternate with rounds that go past Laggard.
 *
 *     mpicc -O2 bench/mpi/polling.c -ldl -o polling     # Try -Wl,-z,now too.
 *     build/laggard run --out polling.lag -- mpirun -n 1 ./polling
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

typedef int Testany(int, MPI_Request*, int*, int*, MPI_Status*);
enum { kRounds = 401, kPolls = 50000, kTableBits = 25 };

/* A call by name goes through a slot, so its control does too. */
Testany* own_slot;
Testany own_entry;
asm(".pushsection .text; .p2align 4; own_entry: jmp *own_slot(%rip); .popsection");

static MPI_Request request;
static unsigned long* table;

static __attribute__((noinline)) void update_table(Testany* poll) {
  static unsigned long seed = 1;
  int index, done;
  unsigned long random = seed;
  for (int i = 0; i < kPolls; ++i) {
    random = random * 6364136223846793005 + 1442695040888963407;
    table[random >> (64 - kTableBits)] ^= random;
    poll(1, &request, &index, &done, MPI_STATUS_IGNORE);
  }
  seed = random;
}

static __attribute__((noinline)) void compute(Testany* poll) {
  int index, done;
  double x = 0.3;
  for (int i = 0; i < kPolls / 4; ++i) {
    for (int k = 0; k < 100; ++k) x = 3.9 * x * (1 - x);
    poll(1, &request, &index, &done, MPI_STATUS_IGNORE);
  }
  table[0] = (unsigned long)x;
}

static int rising(const void* a, const void* b) {
  return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

static void measure(const char* name, void (*loop)(Testany*), Testany* bare, Testany* traced) {
  double ratios[kRounds];
  for (int round = 0; round < kRounds; ++round) {
    double seconds[2];
    for (int turn = 0; turn < 2; ++turn) {
      const int is_traced = turn ^ (round & 1);
      seconds[is_traced] = -MPI_Wtime();
      loop(is_traced ? traced : bare);
      seconds[is_traced] += MPI_Wtime();
    }
    ratios[round] = seconds[1] / seconds[0];
  }
  qsort(ratios, kRounds, sizeof *ratios, rising);
  printf("%6.1f%%  %s\n", 100 * (ratios[kRounds / 2] - 1), name);
  MPI_Barrier(MPI_COMM_SELF);
}

int main(int argc, char** argv) {
  int message = 0;
  Dl_info mpi;
  Testany* by_name;
  table = memset(malloc(sizeof *table << kTableBits), 1, sizeof *table << kTableBits);
  MPI_Init(&argc, &argv);
  MPI_Irecv(&message, 1, MPI_INT, 0, 0, MPI_COMM_SELF, &request);
  dladdr(dlsym(RTLD_DEFAULT, "PMPI_Comm_rank"), &mpi);
  own_slot = dlsym(dlopen(mpi.dli_fname, RTLD_NOW | RTLD_NOLOAD), "PMPI_Testany");
  asm("lea MPI_Testany@PLT(%%rip), %0" : "=r"(by_name));
  Testany* const by_pointer = dlsym(RTLD_DEFAULT, "MPI_Testany");

  measure("random updates, by name", update_table, own_entry, by_name);
  measure("random updates, through a pointer", update_table, own_slot, by_pointer);
  measure("200 ns of arithmetic, by name", compute, own_entry, by_name);
  measure("random updates, control", update_table, own_slot, own_slot);
  MPI_Cancel(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  return MPI_Finalize();
}
