#!/usr/bin/python3
"""If the trace's disk is full and no other has room, the last rows are deleted, or no `close` can use them.

Promise: `run` deletes nothing, and prints the command that writes a complete trace later.
Trigger: the trace's file system (a tmpfs, in mounts of the script's own) fills during a job, and gets room afterwards.
    TMPDIR is on it too, or is /dev/shm, or has room only for a trace without the rows.
    With CONTROL=1 TMPDIR is on a disk with room.
"""

import glob
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from lib.stores import CONTROL, SetUpFailed, descendants, main, wait_until, words_of

STEPS = 300


def mount(folder, size):
    os.makedirs(folder, exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", folder]).returncode:
        raise SetUpFailed("mount failed")


def play(laggard, program, name, temporary):
    """Returns what is wrong, or nothing."""
    variables = {**os.environ, "TMPDIR": os.path.abspath(name if CONTROL else temporary), "LAGGARD_WINDOWS": "steps"}
    job = laggard.start("run", "--no-mpi", "--block-steps", 8, "--run", name, "--out", "disk/t.lag", "--",
                        program, 4, STEPS, 64, 5, log=f"{name}/run.txt", env=variables, cwd=name)
    cluster = wait_until(lambda: glob.glob(f"{name}/disk/*.work*/cluster.json"), 60, "the cluster file")[0]
    wait_until(lambda: len(laggard.saved_steps("--cluster", cluster)) >= 56, 60, "saved steps")
    subprocess.run("cat /dev/zero > disk/junk", shell=True, capture_output=True, cwd=name)
    open(f"{name}/go", "w").close()
    job.wait(90)
    rings = open(f"{name}/rings").read().split()[0]
    wait_until(lambda: not any(rings in words_of(pid) for pid in descendants()), 90, "the tracer to leave")
    os.remove(f"{name}/disk/junk")
    said = open(f"{name}/run.txt").read()
    print(said)
    if name == "tight" and not CONTROL and not ("laggard: wrote" in said and "lacks its last steps" in said):
        return f"{name}: no trace, or no word of what it lacks"
    words = shlex.split(re.search(r"laggard (close .*)", said)[1])
    done = laggard(*words)
    saved = len(laggard.saved_steps(words[-1]))
    return None if saved == STEPS else f"{name}: {saved} steps, {done.stderr}"


def case(laggard):
    program = laggard.build_program()
    cases = {"same": "same/disk", "memory": "/dev/shm", "tight": "tight/tmp"}
    sizes = {"/dev/shm": "200m", "tight/tmp": "8k", **{f"{name}/disk": "8m" for name in cases}}
    try:
        for folder, size in sizes.items():
            mount(folder, size)
        with ThreadPoolExecutor(len(cases)) as pool:
            wrong = [text for text in pool.map(lambda name: play(laggard, program, name, cases[name]), cases) if text]
        return not wrong, f"expected {STEPS} steps from each printed command; wrong: {wrong or 'none'}"
    finally:
        subprocess.run(["umount", "-l", *sizes])


if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
main(case)
