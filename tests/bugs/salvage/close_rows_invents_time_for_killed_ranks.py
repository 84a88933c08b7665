#!/usr/bin/python3
"""`close --rows` invents saved ticks from a job's death until the moment of closing, if its ranks ran in a
container.

Trigger: ranks in a process namespace of their own, cut by the clock, are killed while rows are unsaved. The command
that `run` prints is run later. With CONTROL=1 they share the tracer's namespace. It needs `unshare --pid`.
"""
import glob
import os
import signal
import subprocess
import time

from lib.stores import (CONTAINER, CONTROL, PROGRAM, SetUpFailed, descendants, fill_disk, kill_descendants, main,
                        roles, wait_until, words_of)


def case(laggard):
    if subprocess.run([*CONTAINER, "true"]).returncode:
        raise SetUpFailed("cannot make a process namespace")
    program = laggard.build_program(
        source=PROGRAM.replace("if (step == hold) {", "if (step == hold) { laggard_begin(work);")
    )
    began = time.monotonic()
    flags = ["--run", "tide", "--work-dir", "WORK", "--out", "tide.lag"]
    laggard.start_job("a", flags, [*([] if CONTROL else CONTAINER), program, 4, 500, 300, 5], "clock", block_steps=16)
    source = ("--cluster", "a/WORK/cluster.json")
    wait_until(lambda: os.path.exists(source[1]) and laggard.saved_steps(*source), 30, "saved ticks")
    for pid in roles("store"):
        fill_disk(pid)
    wait_until(lambda: os.path.exists("a/held"), 20, "the program")
    time.sleep(2)
    for pid in reversed(descendants()):
        if words_of(pid)[:1] == [program]:
            os.kill(pid, signal.SIGKILL)
    lived = time.monotonic() - began
    rows = os.path.dirname(wait_until(lambda: glob.glob("a/*.rows/*"), 45, "kept rows")[0])
    kill_descendants()
    time.sleep(20)
    data = [word for index in range(3) for word in ("--data", f"a/WORK/store{index}")]
    done = laggard("close", "tide", *data, "--rows", rows, "--out", "out.lag", must=True)
    print(done.stdout, laggard("report", "out.lag").stdout[:600])
    traced = sum(window["wall_ns"] for window in laggard.windows("out.lag") if window["state"] == "saved") / 1e9
    return (
        traced < lived + 3,
        f"expected saved ticks for at most the {lived:.1f} s that the program lived; came {traced:.1f} s",
    )


main(case)
