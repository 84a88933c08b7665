#!/usr/bin/python3
"""If the stores' file system stalls for some seconds as a job ends, steps that wait in the rings become a final
gap.

Trigger: a plain `laggard run` of a program with 200 regions (100 do as well). Syncs of the stores' files hang from
4 s before the program's end until 12 s after it. Every role lives and stays in touch, and the rings are under a
third full.
CONTROL=1 leaves the stall out.
"""
import json
import os
import subprocess
import time

from lib.cluster import APP, CONTROL, SetUp, gap_text, main, wait_for

STALL = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(void) { while (access(getenv("STALL_WHILE"), F_OK) == 0) usleep(20000); }
int fsync(int file) { stall(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { stall(); return syscall(SYS_fdatasync, file); }
"""
RANKS, STEPS = 4, 400


def test(lab):
    app, mark, trace = lab.compile("app", APP, "-llaggard"), lab.folder / "stall", lab.folder / "t.lag"
    env = {
        **os.environ,
        "LD_PRELOAD": str(lab.compile("stall.so", STALL, "-shared", "-fPIC")),
        "STALL_WHILE": str(mark),
        "MORE_REGIONS": os.environ.get("MORE_REGIONS", "197"),
    }
    lab.t0 = time.monotonic() + 2
    job = "".join(f"{app} {r} {RANKS} {int(lab.t0 * 1e9)} s:20:{STEPS} & " for r in range(RANKS)) + "wait"
    run = subprocess.Popen(
        [lab.laggard, "run", "--no-mpi", "--out", trace, "--", "sh", "-c", job],
        env=env,
        cwd=lab.folder,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    lab.at(4)
    if not CONTROL:
        mark.touch()
        lab.at(8 + float(os.environ.get("AFTER", 12)))
        mark.unlink()
    out, said = run.communicate(timeout=90)
    lab.say(said)
    if out.count(f'"steps": {STEPS}') != RANKS or not wait_for(trace.exists, 30):
        raise SetUp("the job failed, or left no trace")
    listed = subprocess.run([lab.laggard, "windows", trace, "--json"], capture_output=True, text=True).stdout
    windows = [json.loads(line) for line in listed.splitlines()]
    gaps = [w for w in windows if w["state"] == "gap"]
    saved = sum(w["steps"] for w in windows if w["state"] == "saved")
    kept = [path.name for path in lab.folder.glob("*.rows")]
    return saved == STEPS, f"expected all {STEPS} steps saved; got {saved}, with {gap_text(gaps)}; kept rows: {kept}"


main(test)
