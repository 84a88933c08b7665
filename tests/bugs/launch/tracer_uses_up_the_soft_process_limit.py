#!/usr/bin/python3
"""A script that is close to its soft `ulimit -u` cannot start its processes under `run`.

Trigger: an ordinary user may have 20 processes and threads, and the script needs 15. CONTROL=1 allows 200.
"""
from lib.launcher import CONTROL, main, need

USER = f"ulimit -Su {200 if CONTROL else 20}; setpriv --reuid 41057 --regid 41057 --clear-groups"
SCRIPT = "sh -c './stepper 300 10 & sleep 1.5; for i in $(seq 13); do sleep 1 & done; wait'"


def scenario(site):
    site.must("chmod 777 .")
    need(site.sh(f"{USER} {SCRIPT}")[0] == 0, "it fails without `run`")
    status, said = site.sh(f"{USER} $L run --out t.lag -- {SCRIPT}")
    print(said)
    need(status == 0 or "fork" in said, said)
    return status == 0, f"expected status 0, as without `run`; came {status}"


main(scenario)
