#!/usr/bin/python3
"""Two paths that call MPI from one instruction and depth are one for up to a second after their first call.

Trigger: each of six phases has two new functions that call MPI through one routine, and lasts for 0.9 s. The kernel
refuses samples, which would make up for most of it. CONTROL=1 goes through all phases once beforehand.
"""
from lib.programs import CONTROL, LAGGARD, SOURCE, build, call, figures, mpirun, seconds, show, verdict

build(
    r"""
#include <mpi.h>
#define APART __attribute__((noipa))
double slept;
APART void sum_up(void) { MPI_Barrier(MPI_COMM_WORLD); __asm__ volatile(""); }
#define PART(name) APART void name(void) { sum_up(); slept -= now(); usleep(2000); slept += now(); sum_up(); asm(""); }
#define PHASE(n) PART(ocean##n) PART(land##n) \
  APART void phase##n(double s) { for (double end = now() + s; now() < end;) ocean##n(), land##n(); asm(""); }
PHASE(0) PHASE(1) PHASE(2) PHASE(3) PHASE(4) PHASE(5)
int main(int c, char** v) {
  MPI_Init(0, 0);
  for (int round = !atoi(v[1]); round < 2; ++round) {
    for (double end = now() + 2 * round; now() < end;) usleep(2000), MPI_Barrier(MPI_COMM_SELF);
    for (int n = 0; n < 6; ++n) (void (*[])(double)){phase0, phase1, phase2, phase3, phase4, phase5}[n](0.9);
  }
  printf("= slept %f\n", slept);
  MPI_Finalize();
}"""
)
call(["cc", f"{SOURCE}/tests/programs/without_perf_events.c", "-o", "refusing"])
done = call(["./refusing", LAGGARD, "run", "--out", "t.lag", "--", *mpirun(1), "./app", str(int(CONTROL))])
slept = figures(done.stdout)["slept"]
show(sums := seconds(0))
named = sum(value for (name, kind), value in sums.items() if name.startswith(("ocean", "land")) and kind == "work")
verdict(named > 0.6 * slept, f"most of {slept:.1f} s in those functions", f"{named:.1f} s")
