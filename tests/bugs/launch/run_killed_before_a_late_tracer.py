#!/usr/bin/python3
"""If `run` is killed while the tracer is late, the command goes on untraced, and its rings stay in shared memory.

Trigger: the long-lived stores are silent, so the tracer is 3 s late. SIGKILL for `run` comes 1 s into the command.
CONTROL=1 has no cluster file.
"""
import json
import socket
from pathlib import Path

from lib.launcher import CONTROL, main, need, until


def scenario(site):
    stores = [socket.create_server(("127.0.0.1", 0)) for _ in range(3)]
    site.must("umask 077; echo 0123456789abcdef0123 > secret")
    addresses = ["%s:%d" % store.getsockname() for store in stores]
    Path("silent.json").write_text(json.dumps({"secret_file": f"{site.folder}/secret", "stores": addresses}))
    flags = "" if CONTROL else "--cluster silent.json"
    run = site.start(f"exec $L run {flags} --out t.lag -- sh -c 'sleep 1; touch began; ./stepper 100 20'")
    need(until(Path("began").exists, 30), "the command did not start")
    run.kill()
    until(lambda: site.saved("t.lag"), 30)
    left = [path.name for path in Path("/dev/shm").iterdir()]
    return site.saved("t.lag") == 100, f"expected 100 saved steps; came {site.saved('t.lag')}, and in /dev/shm {left}"


main(scenario)
