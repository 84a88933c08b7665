"""Builds small applications against the build folder, traces them, and reads their traces."""

import collections
import json
import os
import subprocess
from pathlib import Path

from under_test import BUILD, HUNG_SECONDS, LAGGARD, SOURCE

PROGRAMS = SOURCE / "tests" / "programs"
RECORDER = [f"-I{SOURCE}/include", f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-llaggard"]
MPI_LIBRARY = ["-Wl,--no-as-needed", "-llaggard_mpi", *RECORDER]
MPIRUN = {
    "openmpi": ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
                "--mca", "btl", "self,vader"],
    "mpich": ["mpirun.mpich"],
}


def may_sample():
    """Debian's kernels refuse perf events to users, and Docker's filter of system calls to everyone."""
    setting = Path("/proc/sys/kernel/perf_event_paranoid")
    return (setting.exists() and (int(setting.read_text()) <= 2 or os.geteuid() == 0)
            and "Seccomp:\t2" not in Path("/proc/self/status").read_text())


MAY_SAMPLE = may_sample()


def call(*command, status=0, cwd=None, **variables):
    """Runs a command with more environment variables, and checks its exit status unless that is None."""
    done = subprocess.run([str(word) for word in command], cwd=cwd, env={**os.environ, **variables},
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=HUNG_SECONDS)
    assert status is None or done.returncode == status, done.stdout + done.stderr
    return done


def build(folder, compiler, source, *flags):
    program = folder / source.stem
    call(compiler, "-O2", source, *flags, "-o", program, cwd=folder)
    return program


def as_ranks(program, size):
    """A command that starts `size` processes as a launcher would."""
    return ["sh", "-c", f'for rank in $(seq 0 {size - 1}); do PMI_RANK=$rank PMI_SIZE={size} "$0" & done; wait',
            program]


class Trace:
    """The trace of one command. With at most ten ranks, the lists of the slowest hold every value."""

    def __init__(self, path, command, flags=(), status=0, laggard=LAGGARD, **variables):
        self.path = path
        self.laggard = laggard
        self.run = call(laggard, "run", "--out", path, *flags, "--", *command, status=status, cwd=path.parent,
                        **variables)

    @classmethod
    def of_file(cls, path):
        trace = cls.__new__(cls)
        trace.path, trace.laggard = path, LAGGARD
        return trace

    def read(self, command, *flags):
        lines = call(self.laggard, command, self.path, "--json", *flags).stdout.splitlines()
        return [json.loads(line) for line in lines]

    def kinds(self):
        return {region["name"]: region["kind"] for region in self.read("info")[0]["regions"]}

    def states(self):
        return [window["state"] for window in self.read("windows")]

    def totals_ns(self):
        """The time of the whole run, as [region][rank]."""
        totals = collections.defaultdict(collections.Counter)
        for line in self.read("slowest"):
            totals[line["region"]].update(dict(zip(line["ranks"], line["ns"])))
        return totals

    def work_ns(self):
        """Each rank's work in the whole run."""
        totals = self.totals_ns()
        return sum((totals[name] for name, kind in self.kinds().items() if kind == "work"), collections.Counter())

    def busiest(self, region):
        return self.totals_ns()[region].most_common(1)[0][0]
