#!/usr/bin/python3
"""With the usual soft limit of 1,024 open files, an agent stops sampling some of 128 ranks, and the report blames
the kernel.

Trigger: roles started as in docs/cluster.md from a shell with `ulimit -Sn 1024` (the default of login shells and
systemd; the hard limit is ample), and an unmodified MPI program with 128 ranks on the host. They run until the agent
samples them all. So many ranks on a few cores get too few samples to be sure of a name, so the samplers are counted.
CONTROL=1: the agent's soft limit is its hard limit.
"""
import csv
import glob
import io
import os
import resource
import shutil

from lib import long_runs

L = long_runs.laggard()
RANKS = int(os.environ.get("RANKS", 128))
MAIN_THREADS_BUFFER = 256 << 10  # Any other sampler has half of that at most.
PROGRAM = r"""
#include <mpi.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int go, all = 0, after = 0; after < 3; after += all) {
    for (volatile int i = 0; i < 300000; ++i) continue;
    usleep(100000);
    go = !access("go", F_OK);
    MPI_Allreduce(&go, &all, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  return MPI_Finalize();
}
"""
hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if hard < 4096 or not shutil.which("mpirun.openmpi"):
    long_runs.give_up("this needs Open MPI, and a hard limit of 4,096 open files")
long_runs.enter_private_network()
with long_runs.folder() as work, long_runs.Children() as children:
    os.chdir(work)
    long_runs.must("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    open("app.c", "w").write(PROGRAM)
    long_runs.must("mpicc.openmpi", "-O1", "-g", "app.c", "-o", "app")
    long_runs.must(L, "new-cluster", "c.json", "--stores", "127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003")
    flags = ["--cluster", "c.json", "--run", "job", "--aggregators", "127.0.0.1:7100"]
    for i in range(3):
        children.start(L, "store", "--cluster", "c.json", "--index", i, "--data", f"s{i}")
    root = children.start(L, "aggregator", *flags, "--index", 0)
    agent = children.start(
        L,
        "agent",
        *flags,
        "--rings",
        "/dev/shm/rings",
        log="agent.log",
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (hard if long_runs.CONTROL else 1024, hard)),
    )
    job = children.start(
        "mpirun.openmpi",
        "--allow-run-as-root",
        "--oversubscribe",
        "--bind-to",
        "none",
        "-n",
        RANKS,
        "--mca",
        "mpi_yield_when_idle",
        1,
        # Beside so many ranks, mpirun can see one exit before it has read that rank's word of MPI_Finalize.
        "--mca",
        "orte_allowed_exit_without_sync",
        1,
        "-x",
        "LAGGARD_RINGS=/dev/shm/rings",
        "-x",
        f"LD_PRELOAD={os.path.dirname(L)}/liblaggard_mpi.so",
        "./app",
        log="job.log",
    )

    def samplers():
        spans = [line.split()[0].split("-") for line in open(f"/proc/{agent.pid}/maps") if "perf_event" in line]
        return sum(int(end, 16) - int(start, 16) > MAIN_THREADS_BUFFER for start, end in spans)

    if not long_runs.until(lambda: len(glob.glob("/dev/shm/rings/*.ring")) == RANKS, 150):
        long_runs.give_up("the job did not start: " + open("job.log").read()[-300:])
    long_runs.until(lambda: samplers() >= RANKS, 30)
    sampled = samplers()
    open("go", "w").close()
    if not long_runs.until(lambda: job.poll() is not None and root.poll() is not None, 150) or job.returncode != 0:
        long_runs.give_up(f"the job did not end; its agent has the status {agent.poll()}: "
                          f"{open('job.log').read()[-300:]}")
    long_runs.must(L, "close", "job", "--cluster", "c.json", "--out", "job.lag")
    if os.environ.get("KEEP"):
        shutil.copy("job.lag", os.environ["KEEP"])
    named = {
        row["rank"]
        for row in csv.DictReader(io.StringIO(long_runs.must(L, "export", "job.lag")))
        if row["region"].startswith("MPI_Allreduce in main") and int(row["ns"] or 0) > 0
    }
    found = long_runs.report("job.lag")
    for line in found["notes"] + [finding["text"] for finding in found["findings"]]:
        print(" ", line)
    refused = any("kernel refused" in note for note in found["notes"])
    long_runs.verdict(
        sampled < RANKS or len(named) < RANKS or refused,
        (
            f"expected a sampler and named calls for all {RANKS} ranks, and no word of a refusal by the kernel; got "
            f"{sampled} and {len(named)}, and the report {'blames' if refused else 'does not blame'} the kernel"
        ),
    )
