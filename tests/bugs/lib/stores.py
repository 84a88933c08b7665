"""Three long-lived stores on loopback, and a small traced program."""

import contextlib
import csv
import ctypes
import glob
import json
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time

from lib.case import CONTROL, LAGGARD, SetUpFailed, judge, new_folder, records as records_of  # noqa: F401
from lib.case import require, until

ANOTHER_USER = {"user": 65534, "group": 65534, "extra_groups": []}
CONTAINER = ["unshare", *([] if os.geteuid() == 0 else ["--map-current-user"]), "--pid", "--fork", "--mount-proc"]

# job RANKS STEPS HOLD BASE_MS: before step HOLD it makes the file `held`, and waits for the file `go`.
# Rank r's work in step s is BASE_MS milliseconds + r microseconds + s nanoseconds.
PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int ranks = atoi(argv[1]), steps = atoi(argv[2]), hold = atoi(argv[3]), base = atoi(argv[4]);
  FILE* note = fopen("rings", "a");
  fprintf(note, "%s\n", getenv("LAGGARD_RINGS"));
  fclose(note);
  for (int rank = 0; rank < ranks; ++rank) {
    if (fork()) continue;
    laggard_init(rank, ranks);
    int work = laggard_region("work", LAGGARD_WORK);
    for (int step = 0; step < steps; ++step) {
      if (step == hold) {
        fclose(fopen("held", "w"));
        while (access("go", F_OK)) usleep(10000);
      }
      usleep(10000);
      laggard_add(work, base * 1000000LL + rank * 1000 + step);
      laggard_step();
    }
    laggard_finish();
    return 0;
  }
  while (wait(NULL) > 0) continue;
  return 0;
}
"""

# Four ranks are inside the region `work` all the time, until 2 s after the file `go` appears. Ranks 1 to 3 end a
# step every 10 ms, and rank 0 does so only for its first argv[1] steps.
UNEVEN_PROGRAM = r"""
#include <laggard/laggard.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char** argv) {
  FILE* note = fopen("rings", "a");
  fprintf(note, "%s\n", getenv("LAGGARD_RINGS"));
  fclose(note);
  for (int rank = 0; rank < 4; ++rank) {
    if (fork()) continue;
    laggard_init(rank, 4);
    int work = laggard_region("work", LAGGARD_WORK);
    for (int step = 0, after = 0; after < 200; ++step, after += !access("go", F_OK)) {
      laggard_begin(work);
      usleep(10000);
      laggard_end(work);
      if (rank > 0 || step < atoi(argv[1])) laggard_step();
    }
    laggard_finish();
    return 0;
  }
  while (wait(NULL) > 0) continue;
  return 0;
}
"""


def wait_until(test, seconds, what=None):
    """Returns the test's value, or None. With `what`, running out of time is a failure of the set-up."""
    return require(test, seconds, what) if what else until(test, seconds) or None


def descendants(root=None):
    parents = {}
    for path in glob.glob("/proc/[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            fields = open(path).read().rsplit(")", 1)[1].split()
            if fields[0] != "Z":
                parents.setdefault(int(fields[1]), []).append(int(path.split("/")[2]))
    found, todo = [], [root or os.getpid()]
    while todo:
        children = parents.get(todo.pop(), [])
        found += children
        todo += children
    return found


def words_of(pid):
    with contextlib.suppress(OSError):
        return open(f"/proc/{pid}/cmdline").read().split("\0")
    return []


OWN_RINGS = set()


def note_rings():
    """Remembers the ring folders of this script's agents, which nobody removes after a SIGKILL."""
    for pid in descendants():
        words = words_of(pid)
        if "--rings" in words and (found := re.match(r".*/laggard-[0-9a-f]{16}", words[words.index("--rings") + 1])):
            OWN_RINGS.add(found[0])


def kill_descendants(spare=()):
    """SIGKILL for the processes that this script started, as a batch system ends a job."""
    note_rings()
    while pids := [pid for pid in descendants() if pid not in spare]:
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                with contextlib.suppress(OSError):
                    os.kill(pid, number)
        time.sleep(0.1)


def fill_disk(pid, full=True):
    """A store takes a limit on file size for a full disk."""
    hard = resource.prlimit(pid, resource.RLIMIT_FSIZE)[1]
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (1 if full else hard, hard))


class Laggard:
    def __init__(self, path):
        self.path = os.path.abspath(path)
        self.holders = []

    def __call__(self, *words, must=False, timeout=80, **options):
        done = subprocess.run(
            [self.path, *map(str, words)],
            capture_output=True,
            text=True,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
            **options,
        )
        if must and done.returncode:
            raise SetUpFailed(f"{words}: {done.stdout}{done.stderr}")
        return done

    def start(self, *words, log, **options):
        return subprocess.Popen(
            [self.path, *map(str, words)],
            stdin=subprocess.DEVNULL,
            stdout=open(log, "a"),
            stderr=subprocess.STDOUT,
            **options,
        )

    def address(self):
        holder = socket.socket()  # Bound but not listening, it keeps its port for a role.
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        self.holders.append(holder)
        return "%s:%d" % holder.getsockname()

    def windows(self, *source):
        done = self("windows", *source, "--json")
        return [json.loads(line) for line in done.stdout.splitlines()] if done.returncode == 0 else None

    def saved_steps(self, *source):
        """The set of saved steps, which is empty if the trace cannot be read."""
        steps = set()
        for window in self.windows(*source) or []:
            if window["state"] == "saved":
                steps.update(range(window["first_step"], window["first_step"] + window["steps"]))
        return steps

    def build_program(self, name="job", source=PROGRAM):
        folder = os.path.dirname(self.path)
        open("job.c", "w").write(source)
        done = subprocess.run(
            [
                "cc",
                "job.c",
                "-o",
                name,
                f"-I{os.path.dirname(folder)}/include",
                f"-L{folder}",
                "-llaggard",
                f"-Wl,-rpath,{folder}",
            ],
            capture_output=True,
            text=True,
        )
        if done.returncode:
            raise SetUpFailed(done.stderr)
        return os.path.abspath(name)

    def start_job(self, folder, flags, command, windows="steps", block_steps=8):
        """Options that are None get their defaults."""
        os.makedirs(folder, exist_ok=True)
        words = ["run", "--no-mpi", *(["--block-steps", block_steps] if block_steps else []), *flags, "--", *command]
        variables = {"TMPDIR": os.path.abspath(folder), **({"LAGGARD_WINDOWS": windows} if windows else {})}
        return self.start(*words, log=f"{folder}/run.txt", cwd=folder, env={**os.environ, **variables})

    def killed_job_with_rows(self, folder, program, run="tide", base=5, hold=64, steps=100):
        """A job on stores of its own saves `hold` steps. Then WORK is full, the program ends, the host keeps its
        rows, and the whole job is killed. Returns the folder of rows and the steps that a reader saw saved."""
        before = descendants()
        self.start_job(
            folder, ["--run", run, "--work-dir", "WORK", "--out", "tide.lag"], [program, 4, steps, hold, base]
        )
        source = ("--cluster", f"{folder}/WORK/cluster.json")
        wait_until(lambda: os.path.exists(source[1]) and len(self.saved_steps(*source)) >= hold - 8, 30, "saved steps")
        time.sleep(3)
        saved = self.saved_steps(*source)
        for pid in descendants():
            if pid not in before and words_of(pid)[1:2] == ["store"]:
                fill_disk(pid)
        open(f"{folder}/go", "w").close()
        host = wait_until(lambda: glob.glob(f"{folder}/*.rows/*"), 40, "kept rows")[0]
        kill_descendants(spare=before)
        return os.path.dirname(host), saved


class Stores:
    def __init__(self, laggard, name="cluster", secret_of=None, start=True):
        self.laggard, self.name, self.file = laggard, name, os.path.abspath(f"{name}.json")
        self.addresses = [laggard.address() for _ in range(3)]
        self.processes = {}
        if secret_of:
            json.dump({"secret_file": secret_of.file + ".secret", "stores": self.addresses}, open(self.file, "w"))
        else:
            laggard("new-cluster", self.file, "--stores", ",".join(self.addresses), must=True)
        if start:
            self.start_all()

    def __call__(self, *words, **options):
        return self.laggard(*words, "--cluster", self.file, **options)

    def saved(self, run="tide"):
        """How many steps a reader sees saved."""
        return len(self.laggard.saved_steps(run, "--cluster", self.file))

    def saved_seconds(self):
        return sum(window["wall_ns"] for window in self.laggard.windows("tide", "--cluster", self.file) or []) / 1e9

    def start_job(self, command, **options):
        """The run `tide`, in the folder `a`, where it leaves tide.lag."""
        return self.laggard.start_job("a", ["--cluster", self.file, "--run", "tide", "--out", "tide.lag"], command,
                                      **options)

    def play(self, steps_per_second, *flags, laggard=None):
        """A simulated run `tide` that goes on until it is killed."""
        played = "--ranks", 16, "--block-steps", 8, "--steps", 100000, "--steps-per-second", steps_per_second
        return (laggard or self.laggard).start("simulate", *played, "--run", "tide", "--cluster", self.file, *flags,
                                               log="job.txt")

    def multiply(self, run, names):
        """While they are stopped, gives each store copies of that run."""
        for runs in (f"{self.folder(index)}/runs" for index in range(3)):
            for name in names:
                for suffix in ("log", "state"):
                    shutil.copy(f"{runs}/{run}.{suffix}", f"{runs}/{name}.{suffix}")

    def folder(self, index):
        return f"{self.name}{index}"

    def start(self, index, *flags, data=None, laggard=None, **options):
        self.processes[index] = (laggard or self.laggard).start(
            "store",
            "--cluster",
            self.file,
            "--index",
            index,
            "--data",
            data or self.folder(index),
            *flags,
            log=f"{self.name}{index}.txt",
            **options,
        )

    def start_all(self):
        for index in range(3):
            self.start(index)
        wait_until(self.level, 20, "three serving stores")

    def stop(self, *indexes):
        for index in indexes or range(3):
            self.processes[index].terminate()
            self.processes[index].wait()

    def back_up(self, *indexes):
        for index in indexes:
            shutil.copytree(self.folder(index), f"backup{index}")

    def restore(self, *indexes, onto="backup"):
        """Starts those on their backups, or on new folders of another name."""
        for index in indexes:
            self.start(index, data=f"{onto}{index}")
        wait_until(self.level, 30, "three serving stores")

    def listing(self, key):
        lines = map(json.loads, self("runs", "--json").stdout.splitlines())
        return {line[key]: line for line in lines if key in line}

    def states(self):
        return [store["state"] for store in self.listing("store").values()]

    def level(self):
        stores = self.listing("store").values()
        return len(stores) == 3 and all(s["state"] == "serving" and s["records_behind"] == 0 for s in stores)

    def record(self, run, steps, out, *flags):
        self(
            "simulate",
            "--ranks",
            16,
            "--block-steps",
            8,
            "--steps",
            steps,
            "--run",
            run,
            "--out",
            out,
            *flags,
            must=True,
        )
        return open(out, "rb").read()


def kill_job_that_store_2_missed(stores, hinder):
    """The run `tide` saves some steps, and 400 more after hinder(). Returns how many a reader then sees."""
    program, before = stores.laggard.build_program(), descendants()
    stores.laggard.start_job("a", ["--cluster", stores.file, "--run", "tide"], [program, 4, 100000, -1, 5])
    early = wait_until(stores.saved, 30, "saved steps")
    hinder()
    wait_until(lambda: stores.saved() > early + 400, 30, "more saved steps")
    kill_descendants(spare=before)
    return stores.saved()


def restore_two_and_close(stores, seen):
    """Stores 0 and 1 start on their backups, or with CONTROL=1 on empty folders. Returns the verdict."""
    stores.restore(0, 1, onto="empty" if CONTROL else "backup")
    problems = [store["problem"] for store in stores.listing("store").values() if store["problem"]]
    done = stores("close", "tide", "--out", "tide.lag", must=True)
    left = len(stores.laggard.saved_steps("tide.lag"))
    return left >= seen or "warning" in done.stderr, (
        f"expected the {seen} saved steps or a warning; there are {left}, with warnings {done.stderr!r} and problems "
        f"{problems}")


def remove_run_that_a_backup_has(stores):
    """The run `tide`, of which only the folder `backup` of store 0 then knows. With CONTROL=1 not even that."""
    stores.record("tide", 80, "old.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop()
    shutil.copytree(stores.folder(0), "backup")
    for folder in [*map(stores.folder, range(3)), *["backup"] * CONTROL]:
        for suffix in ("log", "state"):
            os.remove(f"{folder}/runs/tide.{suffix}")
    stores.start_all()


def main(case):
    """Calls case(laggard) in a temporary folder. It returns whether all is right, and the last line."""
    ctypes.CDLL(None).prctl(36, 1)  # PR_SET_CHILD_SUBREAPER, so that no role outlives the script.
    os.chdir(new_folder())
    try:
        sys.exit(judge(lambda: case(Laggard(LAGGARD))))
    finally:
        kill_descendants()
        for note in glob.glob("**/rings", recursive=True):
            for rings in open(note).read().split() if os.path.isfile(note) else []:
                if os.path.basename(rings).startswith("laggard-"):
                    shutil.rmtree(rings, ignore_errors=True)
        for rings in OWN_RINGS:
            shutil.rmtree(rings, ignore_errors=True)


# An unmodified MPI program. In each step `advect` computes for 6 ms, and rank 1 then sleeps for 18 ms in `await_disk`.
# It ends 200 steps after the file `go` appears.
MPI_PROGRAM = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec + t.tv_nsec * 1e-9;
}
volatile double sink;
__attribute__((noinline)) void advect(void) {
  for (double end = now() + 0.006; now() < end;)
    for (int i = 0; i < 40000; ++i) sink += i;
}
__attribute__((noinline)) void await_disk(void) { sink += usleep(18000); }
int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  FILE* note = fopen("rings", "a");
  fprintf(note, "%s\n", getenv("LAGGARD_RINGS"));
  fclose(note);
  for (int after = 0, go, all; after < 200; after += all) {
    advect();
    if (rank == 1) await_disk();
    go = !access("go", F_OK);
    MPI_Allreduce(&go, &all, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
"""


def start_mpi_job(laggard, least_saved):
    """Runs MPI_PROGRAM in the folder `a` until so many steps are saved. Returns the job."""
    open("model.c", "w").write(MPI_PROGRAM)
    if subprocess.run(["mpicc", "-g", "-O1", "model.c", "-o", "model"]).returncode:
        raise SetUpFailed("mpicc failed")
    os.mkdir("a")
    relaxed = {
        "OMPI_ALLOW_RUN_AS_ROOT": "1",
        "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
        "TMPDIR": os.path.abspath("a"),
        "OMPI_MCA_rmaps_base_oversubscribe": "1",
        "OMPI_MCA_mpi_yield_when_idle": "1",
    }
    job = laggard.start(
        "run",
        "--mpi-step",
        "MPI_Allreduce",
        "--block-steps",
        32,
        "--run",
        "tide",
        "--work-dir",
        "WORK",
        "--out",
        "tide.lag",
        "--",
        "mpirun",
        "--bind-to",
        "none",
        "-n",
        2,
        os.path.abspath("model"),
        cwd="a",
        log="a/run.txt",
        env={**os.environ, **relaxed},
    )
    source = ("--cluster", "a/WORK/cluster.json")
    wait_until(
        lambda: os.path.exists(source[1]) and len(laggard.saved_steps(*source)) >= least_saved, 40, "saved steps"
    )
    return job


def kill_with_rows_kept():
    """Lets the job in `a` end, whose stores are full, and kills it once it has kept its rows. Returns what `close`
    needs."""
    open("a/go", "w").close()
    rows = os.path.dirname(wait_until(lambda: glob.glob("a/*.rows/*"), 50, "kept rows")[0])
    kill_descendants()
    return [*(word for index in range(3) for word in ("--data", f"a/WORK/store{index}")), "--rows", rows]


def share_temporary_folder():
    """Makes `tmp`, in which ANOTHER_USER can write too, and returns an environment that names it."""
    if os.geteuid() != 0:
        raise SetUpFailed("needs root, to act as a second user id")
    os.chmod(".", 0o755)
    os.mkdir("tmp")
    os.chmod("tmp", 0o1777)
    return {**os.environ, "TMPDIR": os.path.abspath("tmp")}


def roles(kind):
    return [pid for pid in descendants() if words_of(pid)[1:2] == [kind]]


def shares_of_work(laggard, trace, steps, rank):
    """Each work region's share of one rank's work in those steps."""
    sums = {}
    for row in csv.DictReader(laggard("export", trace, "--steps", steps, "--ranks", rank).stdout.splitlines()):
        if row["kind"] == "work" and row["ns"]:
            sums[row["region"]] = sums.get(row["region"], 0) + int(row["ns"])
    return {region: round(ns / sum(sums.values()), 2) for region, ns in sums.items() if ns > 0.01 * sum(sums.values())}
