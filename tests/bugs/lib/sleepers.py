"""A program of many ranks that sleep in their regions, so that it needs few cores. Only with CONTROL=1 it ends steps.
Otherwise the clock cuts its run, as it does that of any unmodified program."""
import json
from concurrent.futures import ThreadPoolExecutor

from lib.programs import CONTROL, LAGGARD, RECORDER, build, call, give_up, run

PROGRAM = r"""
#include <laggard/laggard.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/wait.h>
struct { pthread_barrier_t all; sem_t mail[2 * RANKS + 1]; }* shared;
#define IN(name, kind, code) { int id = laggard_region(name, kind); laggard_begin(id); code; laggard_end(id); }
#define WORK(name, seconds) IN(name, LAGGARD_WORK, usleep((seconds) * (1 + 0.04 * drand48()) * 1e6))
#define BARRIER IN("barrier", LAGGARD_WAIT, pthread_barrier_wait(&shared->all))
#define RECEIVE IN("receive", LAGGARD_WAIT, sem_wait(shared->mail + rank))
#define SEND(to) sem_post(shared->mail + (to));
int main(void) {
  shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_barrierattr_t how;
  pthread_barrierattr_init(&how);
  pthread_barrierattr_setpshared(&how, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&shared->all, &how, RANKS);
  for (int i = 0; i <= 2 * RANKS; ++i) sem_init(shared->mail + i, 1, 0);
  int rank = 0;
  for (int i = 1; i < RANKS && rank == 0; ++i) if (fork() == 0) rank = i;
  srand48(rank + 1);
  if (!MARKS) laggard_set("first_step_seconds", "3");
  pthread_barrier_wait(&shared->all);
  laggard_init(rank, RANKS);
  for (int step = 0; step < STEPS; ++step) {
    BODY
    if (MARKS) laggard_step();
  }
  laggard_finish();
  while (wait(0) > 0) {}
}
"""


def traces(body, ranks, steps, marks=CONTROL, runs=1):
    """Of so many runs at once."""
    build(PROGRAM.replace("BODY", body), f"-DRANKS={ranks}", f"-DSTEPS={steps}", f"-DMARKS={int(marks)}", *RECORDER,
          compiler="cc")
    outs = [f"t{number}.lag" for number in range(runs)]
    with ThreadPoolExecutor(runs) as pool:
        list(pool.map(lambda out: run(["./app"], out=out), outs))
    return outs


def answer(command, out):
    done = call([LAGGARD, command, "--json", out])
    if done.returncode:
        give_up(done.stderr)
    return done.stdout


def findings(out):
    found = json.loads(answer("report", out))["findings"]
    print(out, *(finding["text"] for finding in found), sep="\n  ")
    return found
