#!/usr/bin/python3
"""`run` takes another user's folder among the temporary files for its own kept rows, and then writes no trace at
all.

Trigger: WORK fills after 64 saved steps, so the job keeps its rows beside the trace, whole. A second user id has
made the empty folder $TMPDIR/laggard-ID/RUN.laggard-ID.rows/other. The command that `run` prints names that folder
too. All of this lies in the script's own folder. Needs root. CONTROL=1 leaves the second user out.
"""
import glob
import os
import subprocess

from lib.stores import ANOTHER_USER, CONTROL, fill_disk, main, roles, share_temporary_folder, wait_until


def case(laggard):
    program, variables = laggard.build_program(), share_temporary_folder()
    flags = "--no-mpi", "--block-steps", 8, "--run", "tide", "--work-dir", "WORK", "--out", "tide.lag"
    job = laggard.start("run", *flags, "--", program, 4, 100, 64, 5, log="run.txt",
                        env={**variables, "LAGGARD_WINDOWS": "steps"})
    source = ("--cluster", "WORK/cluster.json")
    wait_until(lambda: os.path.exists(source[1]) and len(laggard.saved_steps(*source)) >= 56, 30, "saved steps")
    identity = os.path.basename(open("rings").read().strip())
    if not CONTROL:
        subprocess.run(["mkdir", "-p", f"{identity}/tide.{identity}.rows/other"], cwd="tmp", check=True, **ANOTHER_USER)
    for pid in roles("store"):
        fill_disk(pid)
    open("go", "w").close()
    job.wait(80)
    print(open("run.txt").read())
    saved = len(laggard.saved_steps("tide.lag"))
    return saved == 100, f"expected a trace of 100 saved steps; came {saved}, in {glob.glob('*.lag')}"


main(case)
