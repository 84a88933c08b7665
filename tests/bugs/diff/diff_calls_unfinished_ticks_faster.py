#!/usr/bin/python3
"""`diff` says "B is faster" of a run in ticks that is as fast as A, and was only killed half way (or is still
live).

Trigger: an unmodified MPI program, which is traced in ticks, runs for 10 s; the same program is aborted after 5 s.
CONTROL=1 lets B finish.
"""
# cores: own
import json
import os
import subprocess

from lib.answers import CONTROL, FOLDER, MPI_HEAD, laggard, setup_failed, show, verdict

SOURCE = (
    MPI_HEAD
    + r"""
  for (double start = now(), all = 0, own; all < 10;) {
    advect(5);
    if (argc > 1 && all > 5) MPI_Abort(MPI_COMM_WORLD, 3);
    own = now() - start;
    MPI_Allreduce(&own, &all, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
"""
)
os.chdir(FOLDER)
open("model.c", "w").write(SOURCE)
if subprocess.run(["mpicc", "-O1", "model.c", "-o", "model"]).returncode:
    setup_failed("mpicc")
os.environ.update(OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1")
for out, words in (("a.lag", []), ("b.lag", [] if CONTROL else ["abort"])):
    laggard(
        "run",
        "--out",
        out,
        "--",
        "mpirun",
        "--bind-to",
        "none",
        "--oversubscribe",
        "-n",
        2,
        "./model",
        *words,
        check=False
    )
    if "clock" not in laggard("windows", out, "--json").stdout:
        setup_failed("the run is not in ticks")
show("diff", "a.lag", "b.lag")
done = laggard("diff", "a.lag", "b.lag", "--json", check=False)
answer = json.loads(done.stdout) if done.returncode == 0 else {"verdict": "a refusal"}
halved = answer["verdict"] == "faster" and answer["total_change_ns"] < -3e9
verdict(halved, "no verdict that rests on how long B was traced", answer["verdict"])
