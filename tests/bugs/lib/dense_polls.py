"""Loops of dense polls, behind a tool that sees whether each came through Laggard's wrapper."""
from lib.programs import build

TOOL = r"""
#include <mpi.h>
char *program_begin, *program_end;
long untimed, cost;
int MPI_Test(MPI_Request* request, int* done, MPI_Status* status) {
  char* from = __builtin_return_address(0);
  untimed += from >= program_begin && from < program_end;
  unsigned long x = cost;
  for (long i = 0; i < cost; ++i) asm volatile("imul %0, %0" : "+r"(x));
  *done = 0;
  return cost ? 0 : PMPI_Test(request, done, status);
}"""
LOOPS = r"""
#include <mpi.h>
#include <sched.h>
#include <x86intrin.h>
extern char *program_begin, *program_end, __executable_start, etext;
extern long untimed, cost;
static MPI_Request requests[40];
static int done, in;
static unsigned long state = 1, table[1024];
#define POLL(which) MPI_Test(&requests[which], &done, MPI_STATUS_IGNORE)
// The rounds are counted out of the tracer's sight, as a loop does that only ends with its message.
static long left;
static inline __attribute__((always_inline)) int goes_on(void) {
  unsigned char is_over;
  asm volatile("decq %1; sets %0" : "=q"(is_over), "+m"(left) : : "cc");
  return !is_over;
}
#define LOOP(name, ...) __attribute__((noinline)) void name(long rounds) { left = rounds; __VA_ARGS__; }
LOOP(updates, for (unsigned long x = state; goes_on(); state = x, POLL(0))
                x = x * 6364136223846793005 + 1, table[x >> 54] ^= x)
static void start(int* c, char*** v) {
  program_begin = &__executable_start, program_end = &etext;
  MPI_Init(c, v);
  for (int i = 0; i < 40; ++i) MPI_Irecv(&in, 1, MPI_INT, 0, i, MPI_COMM_SELF, &requests[i]);
}
// The agent must first have had a look.
static void await_untimed(void (*loop)(long)) {
  for (untimed = 0; untimed == 0;) loop(100000);
}
static int end(void) {
  for (int i = 0; i < 40; ++i) MPI_Cancel(&requests[i]), MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
  return MPI_Finalize();
}
"""


def build_loops(text, *flags):
    build(TOOL, "-shared", "-fPIC", out="libtool.so")
    build(LOOPS + text, "-L.", "-ltool", "-Wl,-rpath,$ORIGIN", *flags)
