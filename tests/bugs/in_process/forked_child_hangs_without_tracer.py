#!/usr/bin/python3
"""Without a tracer, a forked child hangs in laggard_region if another thread was naming a region at the fork.

Trigger: no tracer. A thread names regions by computed names, 1,200 of them, so that those past the limit take the
lock each time (CONTROL=1: 200). The main thread forks children, each of which names one region.
"""
from lib.programs import CONTROL, RECORDER, build, call, figures, give_up, verdict

build(
    r"""
#include <laggard/laggard.h>
#include <signal.h>
#include <sys/wait.h>
static void* patches(void* count) {
  for (long i = 0;; ++i) {
    char name[32]; snprintf(name, sizeof name, "patch %ld", i % (long)count);
    const int region = laggard_region(name, LAGGARD_WORK); laggard_begin(region); burn(2e-6); laggard_end(region);
  }
}
int main(int c, char** v) {
  pthread_t thread; int hung = 0, forks = 0; laggard_init(0, 1);
  pthread_create(&thread, 0, patches, (void*)atol(v[1])); usleep(200000);
  for (int status; forks < 3000 && !hung; ++forks) {
    if (fork() == 0) { alarm(5); laggard_region("write checkpoint", LAGGARD_WORK); _exit(0); }
    wait(&status); hung += WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM;
  }
  printf("= hung %d\n= forks %d\n", hung, forks);
}""",
    *RECORDER,
    compiler="cc",
)
own = figures(call(["./app", "200" if CONTROL else "1200"]).stdout) or give_up("no output")
verdict(own["hung"] == 0, "no child to hang", f"{own['hung']:.0f} that hung for 5 s, in {own['forks']:.0f} forks")
