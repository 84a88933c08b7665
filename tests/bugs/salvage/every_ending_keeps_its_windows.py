#!/usr/bin/python3
"""However a job ends, each window that a reader saw is in its trace, or the printed command brings it back.

Promises: a saved window stays readable, a gap has a true cause, and nothing is deleted before the trace is whole.
Trigger: a table. The ways to end are crossed with the states of the stores and of the kept rows, once with stores whose
    folders the trace's writer sees, and once with long-lived ones that it can only ask.
    CONTROL=1 has only sound stores. CELL=word keeps the cells that have that word.
"""

import ctypes
import glob
import itertools
import multiprocessing
import os
import shlex
import shutil
import signal
import sys
from concurrent.futures import ProcessPoolExecutor

from lib.stores import (
    CONTROL,
    Laggard,
    SetUpFailed,
    Stores,
    descendants,
    fill_disk,
    kill_descendants,
    main,
    roles,
    wait_until,
    words_of,
)

RANKS, HOLD, STEPS = 4, 160, 180
ENDINGS = "finished", "killed", "terminated"
STATES = "sound", "behind", "full", "gone", "replaced", "another"
ROWS = "kept", "late", "absent"
AT_ONCE = 24
# A job does without stores that take 3 s to reserve its name, as they can if all cells start at the same moment.
STARTING = multiprocessing.Semaphore(2)


def send(pids, number):
    for pid in pids:
        os.kill(pid, number)


class OwnStores:
    """Those that `run` starts. They are stopped rather than killed, since it would start them again."""

    flags = ()

    def __init__(self, laggard):
        self.source = "--cluster", "a/WORK/cluster.json"

    def pid(self, index):
        return next(pid for pid in roles("store") if words_of(pid)[3] == str(index))

    def put_out(self, *indexes):
        for index in indexes:
            send([self.pid(index)], signal.SIGSTOP)
            os.rename(f"a/WORK/store{index}", f"away{index}")

    def replace(self):
        """The old folder of store 0 is all that can be seen of it."""
        self.put_out(0, 1)
        shutil.copytree("early", "a/WORK/store0")

    def note_early_state(self):
        shutil.copytree("a/WORK/store0", "early")

    def swap(self):
        self.put_out(0, 1, 2)
        for index in range(3):
            shutil.copytree(f"../other/WORK/store{index}", f"a/WORK/store{index}")

    def heal(self):
        for away in glob.glob("away?"):
            shutil.rmtree(f"a/WORK/store{away[-1]}", ignore_errors=True)
            os.rename(away, f"a/WORK/store{away[-1]}")


class LastingStores:
    def __init__(self, laggard):
        self.stores = Stores(laggard)
        self.flags = "--cluster", self.stores.file
        self.source = "tide", *self.flags
        self.starts = {index: ((), self.stores.folder(index)) for index in range(3)}

    def pid(self, index):
        return self.stores.processes[index].pid

    def put_out(self, *indexes):
        self.stores.stop(*indexes)

    def replace(self):
        old, flags = self.stores.processes[0], ("--replace-at", self.stores.laggard.address())
        self.starts[0] = flags, "spare"
        self.stores.start(0, *flags, data="spare")
        wait_until(lambda: old.poll() is not None and self.stores.states() == ["serving"] * 3, 60, "the replacement")
        wait_until(lambda: flags[1] in open("a/WORK/cluster.json").read(), 60, "the job to follow")
        self.put_out(1, 2)

    def note_early_state(self):
        pass

    def swap(self):
        self.put_out(0, 1, 2)
        for index in range(3):
            shutil.copytree(f"../other/WORK/store{index}/runs", f"other{index}/runs")
            self.stores.start(index, data=f"other{index}")

    def heal(self):
        self.stores.stop()
        for index, (flags, data) in self.starts.items():
            self.stores.start(index, *flags, data=data)
        wait_until(self.stores.level, 60, "the stores")


def strike(stores, state):
    if state == "behind":
        stores.put_out(0, 1)
    elif state == "full":
        for index in range(3):
            fill_disk(stores.pid(index))
    elif state == "gone":
        stores.put_out(0, 1, 2)
    elif state == "replaced":
        stores.replace()
    elif state == "another":
        stores.swap()


def play(laggard, program, kind, ending, state, rows):
    """Returns what is wrong, or nothing."""
    with STARTING:
        stores = kind(laggard)
        job = laggard.start_job(
            "a",
            [*stores.flags, "--run", "tide", "--work-dir", "WORK", "--out", "tide.lag"],
            ["sh", "-c", f"{program} {RANKS} {STEPS} {HOLD} 5"],
        )
        wait_until(lambda: os.path.exists("a/WORK/cluster.json"), 60, "the job's start")

    def saved():
        return laggard.saved_steps(*stores.source)

    wait_until(saved, 60, "saved steps")
    stores.note_early_state()
    if state == "behind":
        fill_disk(stores.pid(2))
    seen = wait_until(lambda: len(steps := saved()) >= HOLD - 8 and steps, 60, "more saved steps")
    wait_until(lambda: os.path.exists("a/held"), 60, "the program")
    strike(stores, state)

    open("a/go", "w").close()
    if ending == "finished":
        recorded = set(range(STEPS))
    else:
        recorded = set(range(HOLD))
        ranks = [pid for pid in descendants() if words_of(pid)[:1] == [program]]
        for pid in ranks + ([job.pid] if ending == "terminated" else []):
            try:
                os.kill(pid, signal.SIGKILL if ending == "killed" else signal.SIGTERM)
            except ProcessLookupError:
                continue

    def tracer_has_left():
        for folder in glob.glob("a/*.rows") if rows != "kept" and not os.path.exists("rows") else []:
            if glob.glob(f"{folder}/*"):
                os.rename(folder, "rows")
                os.symlink(folder, "place")
        return job.poll() is not None and not roles("run")

    wait_until(tracer_has_left, 200, "the end of `run`")
    said = open("a/run.txt").read()
    windows = laggard.windows("a/tide.lag") or []
    if any(window.get("reason") == "ring_full" for window in windows):
        return "a gap blames a full ring"
    have = laggard.saved_steps("a/tide.lag")
    if not have and (rows == "kept" or state not in ("gone", "another")) and ending == "finished":
        return "there is no file"
    wanted = seen if rows == "absent" else seen | recorded
    if wanted <= have:
        return None
    if "  laggard close" not in said:
        return f"{len(wanted - have)} steps are lacking, and no command is printed"

    stores.heal()
    if rows == "late" and os.path.exists("rows"):
        # A host keeps its rows again if a rank outlived the first copy. That first one must do.
        shutil.rmtree(os.readlink("place"), ignore_errors=True)
        os.rename("rows", os.readlink("place"))
    command = shlex.split(said.split("  laggard ")[-1].splitlines()[0])
    done = laggard(*command, *["--if-any"] * (rows == "absent" and "--if-any" not in command), timeout=200)
    lacking = wanted - laggard.saved_steps(command[command.index("--out") + 1])
    return f"{len(lacking)} steps are lacking after the printed command: {done.stderr}" if lacking else None


def play_in_folder(cell):
    program, kind, *words = cell
    name = "-".join([kind.__name__, *words])
    os.mkdir(name)
    os.chdir(name)
    try:
        wrong = play(Laggard(LAGGARD), program, kind, *words)
        if wrong:
            print(name, wrong, open("a/run.txt").read(), sep="\n", flush=True)
        return wrong and name
    except SetUpFailed as failure:
        said = "".join(open(path).read() for path in glob.glob("a/run.txt"))
        raise SetUpFailed(f"{name}: {failure}; `run` said {said!r}") from None
    finally:
        kill_descendants()
        os.chdir("..")


def case(laggard):
    program = laggard.build_program()
    flags = ["--run", "tide", "--work-dir", "WORK", "--out", "tide.lag"]
    laggard.start_job("other", flags, [program, 6, 300, -1, 9]).wait(60)
    cells = [
        (program, kind, *words)
        for kind, *words in itertools.product((OwnStores, LastingStores), ENDINGS, STATES, ROWS)
        if (words[1] == "sound" and words[2] == "kept") or (words[1] != "sound" and not CONTROL)
        if os.environ.get("CELL", "") in "-".join([kind.__name__, *words])
    ]
    with ProcessPoolExecutor(AT_ONCE, initializer=adopt_orphans) as pool:
        wrong = [name for name in pool.map(play_in_folder, cells) if name]
    return not wrong, f"expected every seen window in each of {len(cells)} cells; wrong: {wrong or 'none'}"


def adopt_orphans():
    ctypes.CDLL(None).prctl(36, 1)  # PR_SET_CHILD_SUBREAPER, so that each cell finds its own roles.


LAGGARD = os.path.abspath(sys.argv[1])
main(case)
