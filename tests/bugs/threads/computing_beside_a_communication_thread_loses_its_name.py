#!/usr/bin/python3
"""Beside a communication thread, the main thread's computing is saved as sleep of the function that waits.

Trigger: plain use, as on the master of mpi4py.futures: the main thread computes in reduce(), and then sleeps until a
thread has made an MPI call. It sleeps nowhere else. CONTROL=1 makes the call on the main thread.
"""
from lib.communication_threads import THREAD, error_of
from lib.programs import CONTROL, build, mpirun, run, seconds, show, verdict

build(
    THREAD + r"""
__attribute__((noipa)) void reduce(void) { burn(0.1); }
__attribute__((noipa)) void task(void) { burn(0.6); }
__attribute__((noipa)) void collect(int direct) { direct ? barrier() : meet(); asm(""); }
int main(int c, char** v) {
  start_mpi(MPI_THREAD_MULTIPLE);
  start_thread(1000);
  for (int step = 0; step < 25; ++step) { rank ? task() : reduce(); collect(rank || atoi(v[1])); }
  MPI_Finalize();
}"""
)
print(run([*mpirun(2), "./app", str(int(CONTROL))]).stderr)
sums = seconds(0)
show(sums)
saved, error = sums["reduce", "work"], error_of("reduce")
verdict(abs(saved - 2.5) <= max(error, 0.3), "2.5 s in reduce", f"{saved:.2f} s, with a stated error of {error:.2f} s")
