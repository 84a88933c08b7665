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

from lib_operator import CONTROL, SetUpFailed, fill_disk, main, roles, wait_until


def case(laggard):
    if os.geteuid() != 0:
        raise SetUpFailed("needs root, to act as a second user id")
    program = laggard.build_program()
    os.chmod(".", 0o755)
    os.mkdir("tmp")
    os.chmod("tmp", 0o1777)
    job = laggard.start(
        "run",
        "--no-mpi",
        "--block-steps",
        8,
        "--run",
        "tide",
        "--work-dir",
        "WORK",
        "--out",
        "tide.lag",
        "--",
        program,
        4,
        100,
        64,
        5,
        log="run.txt",
        env={**os.environ, "TMPDIR": os.path.abspath("tmp"), "LAGGARD_WINDOWS": "steps"},
    )
    source = ("--cluster", "WORK/cluster.json")
    wait_until(lambda: os.path.exists(source[1]) and len(laggard.saved_steps(*source)) >= 56, 30, "saved steps")
    identity = os.path.basename(open("rings").read().strip())
    if not CONTROL:
        subprocess.run(
            ["mkdir", "-p", f"{identity}/tide.{identity}.rows/other"],
            cwd="tmp",
            check=True,
            user=65534,
            group=65534,
            extra_groups=[],
        )
    for pid in roles("store"):
        fill_disk(pid)
    open("go", "w").close()
    job.wait(80)
    print(open("run.txt").read())
    saved = len(laggard.saved_steps("tide.lag"))
    return saved == 100, f"expected a trace of 100 saved steps; came {saved}, in {glob.glob('*.lag')}"


main(case)
