#!/usr/bin/python3
"""After a set-up with some 240 stretches between MPI calls, the run's largest wait is `other waits` for good.

Promise: `other waits` holds "all that is under about 0.5% of each process's time" (docs/mpi-and-kokkos.md).
Trigger: plain use of a program with many phases, of 1 to 512 ms each. CONTROL=1 has a third as many.
Cause: MeterTable never takes a meter back, so once the 240 are given, no later call or stretch gets one.
"""
from lib.programs import CONTROL, build, mpirun, run, seconds, show, verdict

phases = [*range(238), *range(237, 215, -1)]
if CONTROL:
    phases = [phase for phase in phases if phase % 3 == 0]
build("#include <mpi.h>\ndouble x, y;\n" + "".join(
    f"""__attribute__((noinline)) void phase{phase}(void) {{
      burn({max(0.001, 0.00025 * 2 ** (phase // 20))} + {phase}e-9);
      MPI_Send(&x, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
      asm("");
    }}\n""" for phase in set(phases)) + r"""
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
""" + "".join(f"phase{phase}();" for phase in phases) + r"""
  for (int step = 0; step < 200; ++step) {
    burn(rank == 1 ? 0.05 : 0.01);
    MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
""")
run([*mpirun(2), "./app"])
sums = seconds(0)
show(sums)
nameless = sums["other waits", "wait"]
verdict(nameless < 2, "8 s in MPI_Allreduce in main", f"{nameless:.1f} s in other waits")
