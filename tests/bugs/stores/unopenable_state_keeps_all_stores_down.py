#!/usr/bin/python3
"""One old run's state file that one store cannot open keeps all three from serving after a restart.

Promise: if a state file cannot be read at a start, the store tries for 5 s, and then recovers it from its peers
    (docs/stores.md).
Trigger: the file has another owner, as after root has copied it, and all three stores are restarted. The folder is the
    store's own, so it could replace the file. With CONTROL=1 the owner stays.
Cause: the store exited on any error at its start but a full or failing disk's.
"""

import ctypes
import os

from lib.stores import ANOTHER_USER, CONTROL, Stores, main, wait_until

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 24, 1, 2


def obey_permissions():
    for capability in (CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH):
        if ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, capability, 0, 0, 0):
            raise OSError("needs root")


def case(laggard):
    stores = Stores(laggard)
    stores.record("old", 80, "old.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop()
    if not CONTROL:
        os.chown(f"{stores.folder(2)}/runs/old.state", ANOTHER_USER["user"], ANOTHER_USER["group"])
    for index in range(3):
        stores.start(index, preexec_fn=obey_permissions)
    right = wait_until(lambda: stores.states().count("serving") >= 2, 20)
    print(stores("runs").stdout)
    return bool(right), f"expected at least two serving stores; came {stores.states()}"


main(case)
