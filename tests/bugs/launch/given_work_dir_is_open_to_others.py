#!/usr/bin/python3
"""In a `--work-dir` that the user has made, others can read the logs, and under a loose umask replace the cluster file.

Trigger: the folder exists with the usual mode, and the job runs under `umask 0`.
CONTROL=1 lets `run` make the folder.
"""
from lib.launcher import CONTROL, main

OTHER = "setpriv --reuid 41002 --regid 41002 --clear-groups"


def scenario(site):
    if not CONTROL:
        site.must("mkdir -m 755 work")
    site.must("umask 0; $L run --out t.lag --work-dir work -- sh -c './stepper 5 10; ./stepper 5 10; touch own'")
    found = site.sh(f"{OTHER} find work/* own t*.lag '(' -readable -o -writable ')' -print 2>/dev/null")[1].split()
    return (found == ["own", "t.lag", "t.launch2.lag"],
            f"expected only the command's own file and the traces to be open to another user; came {found}")


main(scenario)
