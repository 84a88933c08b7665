#!/usr/bin/python3
"""A Python script is rank 0 itself, and spawns the other ranks. It becomes a group of its own.

Promise: A7, with docs/groups.md: ranks are apart if they run different scripts.
Trigger: plain use of the start method `spawn`. CONTROL=1 uses `fork`.
Cause: `digest_of_script` has the script's name for the parent, and nothing for workers that run under `-c`.
"""
import json
from pathlib import Path

from lib.programs import BUILD, CONTROL, LAGGARD, call, run, verdict

Path("train.py").write_text("""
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
    workers = [context.Process(target=work, args=(rank, barrier)) for rank in range(1, 4)]
    for worker in workers: worker.start()
    work(0, barrier)
    for worker in workers: worker.join()
""")
print(run(["/usr/bin/python3", "train.py", "fork" if CONTROL else "spawn", f"{BUILD}/liblaggard.so"]).stderr)
groups = [group["name"] for group in json.loads(call([LAGGARD, "report", "--json", "t.lag"]).stdout)["groups"]]
verdict(len(groups) < 2, "one group", groups)
