#!/usr/bin/python3
"""With a communication thread, one rank's stall is saved mostly as a wait, and its peer's wait as work.

Trigger: the main thread computes, then sleeps while another thread makes the step's collective. In one step rank 1
computes for 400 ms more. Both ranks are saved with about the same work in that step.
CONTROL=1 makes the collective on the main thread.
"""
from lib.communication_threads import THREAD
from lib.programs import CONTROL, LAGGARD, build, call, figures, mpirun, rows, run, verdict

build(
    THREAD + r"""
int main(int c, char** v) {
  start_mpi(MPI_THREAD_MULTIPLE);
  if (!atoi(v[1])) start_thread(150);
  for (int step = 0; step < 150; ++step) {
    const double began = now();
    burn(rank == 0 ? 0.04 : step == 100 ? 0.41 : 0.01);
    if (step == 100) printf("= work%d %f\n", rank, now() - began);
    meet();
    MPI_Pcontrol(1);
  }
  join_thread();
  MPI_Finalize();
}"""
)
done = run([*mpirun(2), "./app", str(int(CONTROL))])
print(done.stderr, call([LAGGARD, "stragglers", "t.lag"]).stdout)
true, work = figures(done.stdout), [0, 0]
for row in rows():
    if row["first_step"] == "100" and row["ns"]:
        work[int(row["rank"])] += int(row["ns"]) / 1e9 * (row["kind"] == "work")
verdict(
    abs(work[0] - true["work0"]) < 0.1 and abs(work[1] - true["work1"]) < 0.1,
    f"work of {true['work0']:.2f} and {true['work1']:.2f} s in step 100",
    f"{work[0]:.2f} and {work[1]:.2f} s",
)
