#!/usr/bin/python3
"""A run with no fault empties a folder of its user's, if another user has put a link to it at the rows' spare name.

Trigger: while the job runs, a second user id makes $TMPDIR/laggard-ID, and in it the link RUN.laggard-ID.rows to a
private folder of the job's user. ID is the name of the rings' folder, which all can list, and RUN is on the roles'
command lines. The job need keep no rows. The link is not in a sticky folder, so fs.protected_symlinks does not
apply. All of this lies in the script's own folder. Needs root. CONTROL=1 makes the folder but not the link.
"""
import os
import subprocess

from lib.stores import ANOTHER_USER, CONTROL, main, share_temporary_folder, wait_until


def case(laggard):
    program, variables = laggard.build_program(), share_temporary_folder()
    os.makedirs("results/last_year", 0o700)
    os.chmod("results", 0o700)
    for name in ("results/thesis.tex", "results/last_year/tide.lag"):
        open(name, "w").write("precious")
    flags = "--no-mpi", "--run", "tide", "--out", "tide.lag"
    job = laggard.start("run", *flags, "--", program, 2, 20, 10, 5, log="run.txt", env=variables)
    wait_until(lambda: os.path.exists("held"), 20, "the job")
    identity = os.path.basename(open("rings").read().strip())
    subprocess.run(["mkdir", identity], cwd="tmp", check=True, **ANOTHER_USER)
    if not CONTROL:
        link = f"{identity}/tide.{identity}.rows"
        subprocess.run(["ln", "-s", os.path.abspath("results"), link], cwd="tmp", check=True, **ANOTHER_USER)
    open("go", "w").close()
    job.wait(70)
    print(open("run.txt").read())
    left = sorted(name for _, _, names in os.walk("results") for name in names)
    return left == ["thesis.tex", "tide.lag"], f"expected both files in results/; came {left}, status {job.returncode}"


main(case)
