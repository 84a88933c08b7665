#!/usr/bin/python3
"""A plug-in that holds the static recorder crashes the program at exit, or at a fork, once it is unloaded.

Trigger: a shared library links liblaggard.a (Laggard::static), records, calls laggard_finish, and is closed with
dlclose (CONTROL=1 leaves it open). Without a tracer the program exits with 0.
"""
import os

from lib.programs import BUILD, CONTROL, RECORDER, build, call, give_up, run, verdict

build(
    r"""
#include <laggard/laggard.h>
void simulate(void) {
  laggard_init(0, 1);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 20; ++step) { laggard_begin(solve); usleep(5000); laggard_end(solve); laggard_step(); }
  laggard_finish();
}""",
    "-shared",
    "-fPIC",
    RECORDER[0],
    f"{BUILD}/liblaggard.a",
    *os.environ.get("LINK", "-Wl,--exclude-libs,ALL").split(),
    out="plugin.so",
    compiler="cc",
)
build(
    r"""
#include <dlfcn.h>
#include <sys/wait.h>
int main(int c, char** v) {
  void* plugin = dlopen("./plugin.so", RTLD_NOW);
  if (!plugin) return puts(dlerror()), 3;
  ((void (*)(void))dlsym(plugin, "simulate"))();
  if (atoi(v[1])) dlclose(plugin);
  int status = 0; if (fork() == 0) _exit(0); wait(&status);
  printf("a forked child ended with status %d\n", status); fflush(stdout);
}""",
    "-ldl",
    compiler="cc",
)
command = ["./app", "0" if CONTROL else "1"]
if call(command).returncode:
    give_up("the program fails by itself")
done = run(command, *os.environ.get("FLAGS", "--no-mpi").split(), must_succeed=False)
print(done.stdout, done.stderr[-400:])
verdict(
    done.returncode == 0 and "status 0" in done.stdout, "status 0, as without a tracer", f"status {done.returncode}"
)
