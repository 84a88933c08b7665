#!/usr/bin/python3
"""With the usual soft limit of 1,024 open files, an agent stops sampling some of 128 ranks, and the report blames
the kernel.

Trigger: roles started as in docs/cluster.md from a shell with `ulimit -Sn 1024` (the default of login shells and
systemd; the hard limit is ample), and an unmodified MPI program with 128 ranks on the host. All ranks do the same
work.
CONTROL=1: the agent's soft limit is its hard limit.
"""
import csv
import io
import os
import resource
import shutil

import lib_longrun as lib

L = lib.laggard()
RANKS = int(os.environ.get("RANKS", 128))
PROGRAM = r"""
#include <mpi.h>
volatile double sink;
__attribute__((noinline)) void advect(long n) { double x = 1; while (n--) x = x * 1.0000001 + 1e-9; sink = x; }
__attribute__((noinline)) void mix(long n) { double x = 2; while (n--) x = x * 1.0000002 + 1e-9; sink = x; }
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int step = 0; step < 20; ++step) {
    advect(6000000);
    mix(3000000);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Pcontrol(1);
  }
  return MPI_Finalize();
}
"""
hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if hard < 4096 or not shutil.which("mpirun.openmpi"):
    lib.give_up("this needs Open MPI, and a hard limit of 4,096 open files")
lib.enter_private_network()
with lib.folder() as work, lib.Children() as children:
    os.chdir(work)
    lib.must("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    open("app.c", "w").write(PROGRAM)
    lib.must("mpicc.openmpi", "-O1", "-g", "app.c", "-o", "app")
    lib.must(L, "new-cluster", "c.json", "--stores", "127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003")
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
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (hard if lib.CONTROL else 1024, hard)),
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
        "-x",
        "LAGGARD_RINGS=/dev/shm/rings",
        "-x",
        f"LD_PRELOAD={os.path.dirname(L)}/liblaggard_mpi.so",
        "./app",
        log="job.log",
    )
    most_samplers = 0

    def job_is_over():
        global most_samplers
        links = lib.run("ls", "-l", f"/proc/{agent.pid}/fd").stdout
        most_samplers = max(most_samplers, links.count("perf_event"))
        return job.poll() is not None

    if not lib.until(job_is_over, 150) or job.returncode != 0 or not lib.until(lambda: root.poll() is not None, 30):
        lib.give_up("the job did not end: " + open("job.log").read()[-300:])
    lib.must(L, "close", "job", "--cluster", "c.json", "--out", "job.lag")
    if os.environ.get("KEEP"):
        shutil.copy("job.lag", os.environ["KEEP"])
    named = {
        row["rank"]
        for row in csv.DictReader(io.StringIO(lib.must(L, "export", "job.lag")))
        if row["region"].startswith("advect") and int(row["ns"] or 0) > 0
    }
    found = lib.report("job.lag")
    for line in found["notes"] + [finding["text"] for finding in found["findings"]]:
        print(" ", line)
    refused = any("kernel refused" in note for note in found["notes"])
    print(f"the agent held at most {most_samplers} samplers; groups: {[group['name'] for group in found['groups']]}")
    if not named:
        lib.give_up("no rank was sampled at all")
    lib.verdict(
        len(named) < RANKS or refused,
        (
            f"expected time in advect for all {RANKS} ranks and no word of a refusal by the kernel; "
            f"got it for {len(named)}, and the report {'blames' if refused else 'does not blame'} the kernel"
        ),
    )
