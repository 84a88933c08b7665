#!/usr/bin/python3
"""Idle threads of a user's other jobs take the locked memory for samples; the next job gets no names, and false
advice.

Trigger: an ordinary user with `ulimit -l 64`, and three traced jobs with large pools of sleeping threads on the
host. A fourth is told to set kernel.perf_event_paranoid to 2 or less, which it is.
CONTROL=1: the other jobs have no pools. Needs root, to become a user that nothing else uses.
"""
import resource
import time
import os
import subprocess

from lib.programs import CONTROL, LAGGARD, WORK, build, call, give_up, mpirun, seconds, verdict

if os.geteuid() or int(open("/proc/sys/kernel/perf_event_paranoid").read()) not in (0, 1, 2):
    give_up("needs root, and perf_event_paranoid from 0 to 2")
build(
    r"""
#include <mpi.h>
__attribute__((noinline)) void solve(void) { burn(0.02); }
void* idle(void* none) { for (;;) pause(); }
int main(int c, char** v) {
  pthread_t thread;
  MPI_Init(&c, &v);
  for (int i = 0; i < atoi(v[1]); ++i) pthread_create(&thread, 0, idle, 0);
  if (c > 2) { fclose(fopen(v[2], "w")); while (access("end", F_OK)) usleep(50000); }
  else for (int step = 0; step < 60; ++step) { solve(); MPI_Barrier(MPI_COMM_WORLD); MPI_Pcontrol(1); }
  MPI_Finalize();
}"""
)
os.chmod(WORK, 0o777)
os.environ["HOME"] = WORK
resource.setrlimit(resource.RLIMIT_MEMLOCK, (65536, 65536))
user = str(10_000_000 + os.getpid())
start = ["setpriv", "--reuid", user, "--regid", user, "--clear-groups", LAGGARD, "run", "--out"]
pool = "0" if CONTROL else str(4 * os.cpu_count())
others = [
    subprocess.Popen(
        [*start, f"{n}.lag", "--", *mpirun(1), "./app", pool, f"ready{n}"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    for n in range(3)
]
try:
    for _ in range(300):
        time.sleep(0.1)
        if all(os.path.exists(f"ready{n}") for n in range(3)):
            break
    time.sleep(4)
    done = call([*start, "t.lag", "--", *mpirun(2), "./app", "0"])
finally:
    open("end", "w").close()
    for other in others:
        other.wait()
print(done.stderr)
if done.returncode or not os.path.exists("t.lag"):
    give_up("no trace")
solved = seconds(0)["solve", "work"]
verdict(solved > 0.6, "about 1.2 s in solve", f"{solved:.2f} s")
