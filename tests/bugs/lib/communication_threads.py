"""MPI programs of two ranks whose calls are made by a thread of their own."""
import os
import signal
import subprocess

from lib.case import until
from lib.exact_sums import lines, require_no_gap
from lib.programs import CONTROL, LAGGARD, RECORDER, agents_below, build, figures, give_up, mpirun, of_kind, run
from lib.programs import seconds, show, verdict

# `meet` makes a barrier: through that thread if it has been started, and else directly.
THREAD = r"""
#include <mpi.h>
#include <semaphore.h>
static int rank, has_thread;
static sem_t asked, answered;
static pthread_t thread;
static double waited, in_call;
#define INLINE static inline __attribute__((always_inline))
INLINE void barrier(void) { const double at = now(); MPI_Barrier(MPI_COMM_WORLD); waited += in_call = now() - at; }
static void* communicate(void* calls) {
  for (long left = (long)calls; left > 0; --left) { sem_wait(&asked); barrier(); sem_post(&answered); }
  return 0;
}
INLINE void start_mpi(int level) { MPI_Init_thread(0, 0, level, &level); MPI_Comm_rank(MPI_COMM_WORLD, &rank); }
INLINE void start_thread(long calls) { has_thread = 1; pthread_create(&thread, 0, communicate, (void*)calls); }
INLINE void join_thread(void) { if (has_thread) pthread_join(thread, 0); }
INLINE void meet(void) { if (has_thread) sem_post(&asked), sem_wait(&answered); else barrier(); }
"""


def error_of(*names):
    """The sum of those regions' stated errors, in seconds."""
    regions = lines("info", "t.lag")[0]["regions"]
    return sum(region.get("sampling_error_ns", 0) for region in regions if region["name"] in names) / 1e9


def judge_wait_after_work(before_work, *flags, **variables):
    """Rank 0 has five times the work. Most of rank 1's wait for its thread must be saved as waiting."""
    build(THREAD + r"""
int main(void) {
  start_mpi(MPI_THREAD_MULTIPLE);
  start_thread(50);
  for (int step = 0; step < 50; ++step) {
%s
    burn(rank == 0 ? 0.1 : 0.02);
    meet();
    MPI_Pcontrol(1);
  }
  join_thread();
  if (rank == 1) printf("= waited %%f\n", waited);
  MPI_Finalize();
}""" % before_work, *flags)
    done = run([*mpirun(2), "./app"], **variables)
    print(done.stderr)
    show(sums := seconds(1))
    true, saved = figures(done.stdout)["waited"], of_kind(sums, "wait")
    verdict(saved > true / 2, f"{true:.2f} s of waiting in rank 1", f"{saved:.2f} s")


def trace_output_after_a_meeting():
    """Each step is `solve`, a barrier and `write_output`. The control has no thread. Returns rank 1's seconds of
    output, and what `run` said."""
    build(THREAD + r"""
__attribute__((noinline)) void solve(double seconds) { burn(seconds); }
__attribute__((noinline)) double write_output(void) { const double began = now(); usleep(20000); return now() - began; }
int main(int c, char** v) {
  double output = 0;
  start_mpi(MPI_THREAD_MULTIPLE);
  if (!atoi(v[1])) start_thread(150);
  for (int step = 0; step < 150; ++step) {
    solve(rank == 0 ? 0.04 : 0.01);
    meet();
    output += write_output();
    MPI_Pcontrol(1);
  }
  if (rank == 1) printf("= output %f\n", output);
  join_thread();
  MPI_Finalize();
}""")
    done = run([*mpirun(2), "./app", str(int(CONTROL))])
    return figures(done.stdout)["output"], done.stderr


def trace_with_a_paused_agent(exchange):
    """The agent is stopped from step 50 to 350 of 400, but not in the control. In each, rank 0 sleeps for 30 ms in the
    work region that the C expression `exchange` names. Returns that rank's seconds."""
    build(THREAD + r"""
#include <laggard/laggard.h>
int main(void) {
  start_mpi(MPI_THREAD_SERIALIZED);
  laggard_init(rank, 2);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  const int halo = laggard_region("halo", LAGGARD_WORK), norm = laggard_region("norm", LAGGARD_WORK);
  start_thread(400);
  for (int step = 0; step < 400; ++step) {
    const int exchange = %s;
    if (step == 50 || step == 350) fclose(fopen(step == 50 ? "began" : "ended", "w"));
    laggard_begin(solve); burn(rank == 0 ? 0.01 : 0.04); laggard_end(solve);
    laggard_begin(exchange); meet(); laggard_end(exchange);
    laggard_step();
  }
  join_thread();
  MPI_Finalize();
}""" % exchange, *RECORDER)
    job = subprocess.Popen([LAGGARD, "run", "--out", "t.lag", "--", *mpirun(2), "./app"], stdin=subprocess.DEVNULL)
    agents = until(lambda: os.path.exists("began") and agents_below(job.pid), 30)
    for agent in [] if CONTROL else agents or []:
        os.kill(agent, signal.SIGSTOP)
    until(lambda: os.path.exists("ended"), 60)
    for agent in agents or []:
        os.kill(agent, signal.SIGCONT)
    if job.wait() != 0 or not agents:
        give_up("the job failed, or its agent was not found")
    require_no_gap()
    show(sums := seconds(0))
    return sums


def trace_work_beside_polls(region, work, steps, overlaps=True, polls=True, on_thread=False):
    """Each step is the C statement `work` in `region`, and a sleep in the wait region `halo` until a thread's polls
    have come to their end. Rank 0 starts those before its work, if it `overlaps`. Returns its seconds of work."""
    build(r"""
#include <laggard/laggard.h>
#include <mpi.h>
#include <semaphore.h>
static int rank;
static sem_t go, done;
static void* communicate(void* unused) {
  for (int step = 0; step < STEPS; ++step) {
    MPI_Request request;
    sem_wait(&go);
    if (POLLS) MPI_Ibarrier(MPI_COMM_WORLD, &request);
    for (int came = 0; POLLS && (MPI_Test(&request, &came, MPI_STATUS_IGNORE), !came);) usleep(200);
    sem_post(&done);
  }
  return unused;
}
static void* solver(void* unused) {
  pthread_t thread;
  double worked = 0;
  laggard_init(rank, 2);
  const int work = laggard_region(REGION, LAGGARD_WORK), halo = laggard_region("halo", LAGGARD_WAIT);
  MPI_Barrier(MPI_COMM_WORLD);
  pthread_create(&thread, NULL, communicate, NULL);
  for (int step = 0; step < STEPS; ++step) {
    if (rank == 0 && OVERLAPS) sem_post(&go);
    worked -= now();
    laggard_begin(work); WORK; laggard_end(work);
    worked += now();
    if (rank == 1 || !OVERLAPS) sem_post(&go);
    laggard_begin(halo); sem_wait(&done); laggard_end(halo);
    laggard_step();
  }
  pthread_join(thread, NULL);
  if (rank == 0) printf("= worked %f\n", worked);
  return unused;
}
int main(int argc, char** argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sem_init(&go, 0, 0);
  sem_init(&done, 0, 0);
  pthread_t thread;
  if (ON_THREAD) { pthread_create(&thread, NULL, solver, NULL); pthread_join(thread, NULL); } else solver(NULL);
  MPI_Finalize();
}""", f'-DREGION="{region}"', f"-DWORK={work}", f"-DSTEPS={steps}", f"-DOVERLAPS={int(overlaps)}",
          f"-DPOLLS={int(polls)}", f"-DON_THREAD={int(on_thread)}", *RECORDER)
    return figures(run([*mpirun(2), "./app"]).stdout)["worked"]


def judge_work_beside_polls(region, *arguments, **options):
    """That work must stay in its region, to within the stated error."""
    worked = trace_work_beside_polls(region, *arguments, **options)
    show(sums := seconds(0))
    came, error = sums[region, "work"], error_of(region)
    verdict(came + error > 0.8 * worked, f"{worked:.2f} s of {region} on rank 0",
            f"{came:.2f} s, give or take {error:.2f} s")
