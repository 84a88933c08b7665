#!/usr/bin/python3
"""Dense polls beside work go through the wrappers, which can halve the program's speed.

They must go straight to MPI, and those of a loop that only waits must not, however it passes its time.
Trigger: loops that work between polls. CONTROL=1 leaves those out.
"""
from lib.dense_polls import build_loops
from lib.programs import CONTROL, figures, mpirun, run, verdict

build_loops(r"""
static volatile int is_ready[40];
LOOP(stencil, for (double u = 0.3; goes_on(); POLL(0)) { u = 3.9 * u * (1 - u); asm volatile("" : "+x"(u)); })
LOOP(counted, for (long i = 0; i < rounds; ++i, POLL(0)) for (volatile int k = 0; k < 300; ++k) {})
LOOP(bare, while (goes_on()) POLL(0))
LOOP(bare_and_counted, for (long i = 0; i < rounds; ++i) POLL(0))
LOOP(pauses, for (; goes_on(); POLL(0)) for (int k = 0; k < 10; ++k) _mm_pause())
LOOP(clock_, for (long i = 0; i < rounds; ++i, POLL(0)) for (const double end = now() + 400e-9; now() < end;) {})
LOOP(cycles, for (; goes_on(); POLL(0)) for (const unsigned long end = __rdtsc() + 900; __rdtsc() < end;) {})
LOOP(yields, for (long i = 0; i < rounds; ++i, POLL(0)) sched_yield())
LOOP(tasks, for (int task = 0; goes_on(); task = (task + 7) % 40, POLL(task))
              for (int k = 0; k < 40; ++k) state += is_ready[k])
#define WAITS(loop) MPI_Barrier(MPI_COMM_SELF), untimed = 0, loop(100000), printf("= %s %ld\n", #loop, untimed)
static void* barrier(void* none) { return MPI_Barrier(MPI_COMM_SELF), none; }
int main(int c, char** v) {
  start(&c, &v);
  if (WORKS) await_untimed(updates), MPI_Barrier(MPI_COMM_SELF), await_untimed(stencil);
  if (WORKS) MPI_Barrier(MPI_COMM_SELF), await_untimed(counted);
  WAITS(bare), WAITS(bare_and_counted), WAITS(pauses), WAITS(clock_), WAITS(cycles), WAITS(yields), WAITS(tasks);

  // The trial of a poll that does not come again must not keep the others timed.
  if (WORKS) await_untimed(updates), MPI_Iprobe(0, 99, MPI_COMM_SELF, &done, MPI_STATUS_IGNORE), await_untimed(updates);

  MPI_File file; MPI_Request write; pthread_t thread;
  MPI_File_open(MPI_COMM_SELF, "file", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  if (WORKS) await_untimed(updates);
  MPI_File_iwrite_at(file, 0, v[0], 1, MPI_CHAR, &write);
  untimed = 0, updates(100000), printf("= beside_a_write %ld\n", untimed);
  MPI_Wait(&write, MPI_STATUS_IGNORE), MPI_File_close(&file);
  if (WORKS) await_untimed(updates);
  pthread_create(&thread, NULL, barrier, NULL), pthread_join(thread, NULL);
  untimed = 0, updates(100000), printf("= beside_a_thread %ld\n", untimed);
  return end();
}""".replace("WORKS", str(int(not CONTROL))))
# Without the fix, the first loop would go on for ever.
done = run(["timeout", "60", *mpirun(1), "./app"], must_succeed=False, OMPI_MCA_mpi_yield_when_idle="0")
untimed = figures(done.stdout)
verdict(len(untimed) == 9 and not any(untimed.values()), "untimed polls beside work, and none in nine other loops",
        untimed or "none beside work")
