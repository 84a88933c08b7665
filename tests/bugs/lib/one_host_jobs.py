"""Shared by the scripts on `laggard run` that need no site of hosts."""
import json
import os
from pathlib import Path

from lib.programs import BUILD, CONTROL, LAGGARD, RECORDER, build, call, give_up, run

TIDIER = r"""
#include <laggard/laggard.h>
int main(int c, char** v) {
  laggard_init(0, 1);
  const int solve = laggard_region("solve", LAGGARD_WORK);
  for (int step = 0; step < 200; ++step) {
    if (step == 100 && system(v[1])) return 3;
    laggard_begin(solve);
    usleep(5000);
    laggard_end(solve);
    laggard_step();
  }
}"""
TRAINER = """
import ctypes, multiprocessing, sys, time
def work(rank, barrier):
    recorder = ctypes.CDLL(sys.argv[2])
    recorder.laggard_init(rank, 4)
    solve, sync = recorder.laggard_region(b"solve", 0), recorder.laggard_region(b"sync", 1)
    for step in range(60):
        recorder.laggard_begin(solve); time.sleep(0.06 if rank == 2 else 0.02); recorder.laggard_end(solve)
        recorder.laggard_begin(sync); barrier.wait(); recorder.laggard_end(sync)
        recorder.laggard_step()
    recorder.laggard_finish()
if __name__ == "__main__":
    context = multiprocessing.get_context(sys.argv[1])
    barrier = context.Barrier(4)
    workers = [context.Process(target=work, args=(rank, barrier)) for rank in range(int(sys.argv[3]), 4)]
    for worker in workers: worker.start()
    if len(workers) < 4: work(0, barrier)
    for worker in workers: worker.join()
"""


def steps_saved_despite(tidying):
    """Of 200 in out/t.lag. The program runs that command once a window is saved, but not in the control."""
    build(TIDIER, *RECORDER, compiler="cc")
    os.mkdir("out")
    saved = f"until {LAGGARD} windows --cluster out/*/cluster.json --json | grep -q saved; do sleep 0.2; done"
    done = run(["./app", saved + ("" if CONTROL else f"; {tidying}")], out="out/t.lag", must_succeed=False,
               LAGGARD_WINDOWS="steps")
    print(done.stderr)
    if done.returncode:
        give_up(f"status {done.returncode}")
    windows = map(json.loads, call([LAGGARD, "windows", "out/t.lag", "--json"]).stdout.splitlines())
    return sum(window["steps"] for window in windows if window["state"] == "saved")


def groups_of_python_workers(first_worker):
    """Of four ranks, which are spawned, or forked in the control. If the first worker is 1, the parent is rank 0."""
    Path("train.py").write_text(TRAINER)
    print(run(["/usr/bin/python3", "train.py", "fork" if CONTROL else "spawn", f"{BUILD}/liblaggard.so",
               str(first_worker)]).stderr)
    return [group["name"] for group in json.loads(call([LAGGARD, "report", "--json", "t.lag"]).stdout)["groups"]]
