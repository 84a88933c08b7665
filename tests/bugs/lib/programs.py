"""Shared by the scripts on the recorder and its MPI and Kokkos libraries."""
import collections
import csv
import io
import os
import shutil
import subprocess

from lib.case import BUILD, CONTROL, LAGGARD, RECORDER, SOURCE, give_up, new_folder, verdict  # noqa: F401

WORK = new_folder()
os.chdir(WORK)
os.environ.update(
    TMPDIR=WORK,
    OMPI_ALLOW_RUN_AS_ROOT="1",
    OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1",
    OMPI_MCA_rmaps_base_oversubscribe="1",
    OMPI_MCA_hwloc_base_binding_policy="none",
    OMPI_MCA_btl="self,vader",
    HWLOC_COMPONENTS="-opencl,-gl",
    UCX_TLS="self,sm",
)
os.environ.setdefault("MPI", "openmpi")  # Or mpich.
WITH_MPI_LIBRARY = [*RECORDER[:3], "-Wl,--no-as-needed", "-llaggard_mpi", "-llaggard"]
PRELUDE = r"""
#define _GNU_SOURCE 1
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static inline double now(void) {
  struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec * 1e-9;
}
static inline __attribute__((always_inline)) void burn(double seconds) {
  volatile double x = 1;
  for (double end = now() + seconds; now() < end;) for (int i = 0; i < 300; ++i) x = x * 1.0000001;
}
"""


def tool(name):
    return shutil.which(f"{name}.{os.environ['MPI']}") or name


def mpirun(ranks):
    return [tool("mpirun"), "-n", str(ranks)]


def build(text, *flags, out="app", compiler=None, suffix=".c"):
    with open(out + suffix, "w") as file:
        file.write((PRELUDE if suffix in (".c", ".cc") else "") + text)
    done = subprocess.run(
        [compiler or tool("mpicc"), "-O2", "-g", out + suffix, *flags, "-pthread", "-o", out],
        capture_output=True,
        text=True,
    )
    if done.returncode:
        give_up(done.stderr[-2000:])


def call(command, timeout=80, **variables):
    try:
        return subprocess.run(
            command,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout,
            stdin=subprocess.DEVNULL,
            env={**os.environ, **variables},
        )
    except subprocess.TimeoutExpired:
        give_up(f"{command} did not end")


def run(command, *flags, out="t.lag", must_succeed=True, **variables):
    done = call([LAGGARD, "run", "--out", out, *flags, "--", *command], **variables)
    if must_succeed and (done.returncode or not os.path.exists(out)):
        give_up(f"status {done.returncode}: {done.stdout[-1000:]} {done.stderr[-2000:]}")
    return done


def figures(text):
    """The program's lines of the form `= NAME NUMBER`."""
    return {line.split()[1]: float(line.split()[2]) for line in text.splitlines() if line.startswith("= ")}


def rows(trace="t.lag"):
    done = call([LAGGARD, "export", trace, "--times"])
    if done.returncode:
        give_up(done.stderr)
    return list(csv.DictReader(io.StringIO(done.stdout)))


def seconds(rank, trace="t.lag"):
    """By region and kind."""
    sums = collections.Counter()
    for row in rows(trace):
        if row["rank"] == str(rank) and row["ns"]:
            sums[row["region"], row["kind"]] += int(row["ns"]) / 1e9
    return sums


def of_kind(sums, kind):
    return sum(value for (_, its), value in sums.items() if its == kind)


def judge_kinds(sums, true_work, true_wait, most_undecided, slack):
    """Neither work nor waiting may pass its truth, each must reach it with the undecided time, and that is limited."""
    work, wait, undecided = (of_kind(sums, kind) for kind in ("work", "wait", "undecided"))
    holds = all(came - slack <= true <= came + undecided + slack
                for came, true in [(work, true_work), (wait, true_wait)])
    verdict(holds and undecided <= most_undecided + slack,
            f"{true_work:.2f} s of work and {true_wait:.2f} s of waiting, or up to {most_undecided:.2f} s undecided",
            f"{work:.2f} s, {wait:.2f} s and {undecided:.2f} s")


def show(sums):
    for (region, kind), value in sums.most_common(8):
        print(f"  {value:7.3f} s  {kind}  {region}")


def agents_below(pid):
    """The tracer's processes below `pid` that have a rank's path file mapped."""
    found = []
    try:
        if os.path.realpath(f"/proc/{pid}/exe") == LAGGARD and "/paths-" in open(f"/proc/{pid}/maps").read():
            found.append(pid)
        for task in os.listdir(f"/proc/{pid}/task"):
            for child in open(f"/proc/{pid}/task/{task}/children").read().split():
                found += agents_below(int(child))
    except OSError:
        pass
    return found
