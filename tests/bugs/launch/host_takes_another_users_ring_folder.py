#!/usr/bin/python3
"""`laggard host` takes a ring folder that another user has made: it trusts the notes there, and writes its own.

Trigger: the folder's name is on command lines before each host has made it. A second user id makes it first on n0,
with a file of its own. With CONTROL=1 the folder is made under another name.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need

LAUNCHER = r"""#!/bin/sh
folder=$(echo "$*" | grep -o '/dev/shm/laggard-[0-9a-f]*')%s
echo $folder > folder
test -e made || $RSH n0 "setpriv --reuid 65534 sh -c 'mkdir -m 777 $folder; touch $folder/theirs'" && touch made
exec $RSH n0 "$@"
"""


def scenario(site):
    Path("launcher").write_text(LAUNCHER % ("x" if CONTROL else ""))
    Path("launcher").chmod(0o755)
    status, said = site.sh(
        "$L run --out t.lag --host-launcher ./launcher -- sh -c "
        "'until test -e made; do sleep 0.1; done; sleep 3; $RSH n0 ls $(cat folder) > during'")
    need(status == 0, said)
    print(said)
    found = Path("during").read_text().split(), site.sh("$RSH n0 ls $(cat folder)")[1].split()
    return found == (["theirs"], ["theirs"]), f"expected only the other user's file, in the job and after; came {found}"


main(scenario, hosts=1)
