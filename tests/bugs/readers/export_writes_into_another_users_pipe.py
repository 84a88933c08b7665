#!/usr/bin/python3
"""`export --out NAME` hands the values to another user, who has made a pipe of that name in a shared folder.

Promises: an export is readable only as the umask allows (X2), and a name that exists is refused (P4).
Trigger: a second user id makes the pipe in this script's own sticky folder. With CONTROL=1 it makes a plain file,
    which is refused. It needs fs.protected_fifos at the kernel's default of 0, or a group's folder that is not sticky.
Cause: goes_to_stdout() in src/cli/export.cc opens any pipe, whoever owns it, and then prints nothing.
"""

import os
import subprocess

from lib.stores import ANOTHER_USER, CONTROL, main, share_temporary_folder


def case(laggard):
    share_temporary_folder()
    laggard("simulate", "--ranks", 4, "--steps", 8, "--out", "t.lag", must=True)
    subprocess.run(["touch" if CONTROL else "mkfifo", "tmp/out.csv"], check=True, **ANOTHER_USER)
    other = subprocess.Popen(["timeout", "5", "cat", "tmp/out.csv"], stdout=open("seen", "w"), **ANOTHER_USER)
    done = laggard("export", "t.lag", "--out", "tmp/out.csv")
    other.wait()
    seen = os.path.getsize("seen")
    return seen == 0, f"expected a refusal; came status {done.returncode}, and the other user read {seen} bytes"


main(case)
