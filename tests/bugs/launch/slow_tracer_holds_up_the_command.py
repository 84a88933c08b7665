#!/usr/bin/python3
"""The command waits for a tracer that is slow to start, and a batch job then loses its trace.

Trigger: the cluster file takes 12 s to read in a batch job; or, in any job, the stores that it names take
connections and stay silent. CONTROL=1 has no cluster file.
"""
import json
import os
import socket
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until


def scenario(site):
    stores = [socket.create_server(("127.0.0.1", 0)) for _ in range(3)]
    site.must("umask 077; echo 0123456789abcdef0123 > secret; mkfifo slow.json")
    cluster = json.dumps({"secret_file": f"{site.folder}/secret",
                          "stores": ["%s:%d" % store.getsockname() for store in stores]})
    Path("silent.json").write_text(cluster)
    came = {}
    for name, job in ("silent", ""), ("slow", "PBS_NODEFILE=/dev/null"):
        flags = "" if CONTROL else f"--cluster {name}.json"
        began = time.monotonic()
        run = site.start(f"{job} $L run {flags} --host-launcher env --out {name}.lag -- "
                         f"sh -c 'touch {name}.began; ./stepper 150 100'")
        until(Path(f"{name}.began").exists, 12)
        delay = time.monotonic() - began
        if name == "slow" and not CONTROL:
            time.sleep(max(0, 12 - delay))
            Path("slow.json").write_text(cluster)
            os.replace("silent.json", "slow.json")
        need(run.wait(100) == 0, "the command failed")
        came[name] = round(delay, 1), site.saved(f"{name}.lag")
    print(Path("said").read_text())
    return (all(delay < 3 and saved == 150 for delay, saved in came.values()),
            f"expected the command at once, and its 150 steps; came these seconds and steps: {came}")


main(scenario)
