#!/usr/bin/python3
"""If --out appears while the tracer is late, the job gets no trace, in place of NAME.2.lag.

Trigger: the long-lived stores are silent, so the tracer is 3 s late. Meanwhile another job writes the same --out.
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
    run = site.start(f"$L run {flags} --out t.lag -- sh -c 'touch began; ./stepper 100 20'")
    need(until(Path("began").exists, 30), "the command did not start")
    Path("t.lag").write_text("another job's")
    need(run.wait(100) == 0, "the command failed")
    print(Path("said").read_text())
    return site.saved("t.2.lag") == 100, f"expected 100 steps in t.2.lag; came {site.saved('t.2.lag')}"


main(scenario)
