#!/usr/bin/python3
"""`close --rows` passes over a file that it may not read, names neither it nor the error, and exits 0 with those steps
a gap.

Promise: N4 and O3 (readers name flaws and exit 1). A file with one bad bit is named, with status 1.
Trigger: one host's kept file cannot be opened, as when another account copied it. CONTROL=1 leaves it readable.
Cause: every error in opening a file of kept rows was dropped.
"""
import signal
import subprocess

from lib.cluster import CONTROL, main
from lib.kept import saved_in
from lib.orders import launch, lines


def test(lab):
    lab.cluster(aggregators=["a0"])
    for host in ("h0", "h1"):
        lab.agent(host)
    for rank in launch(lab, [("h0", "r:2 s:5:300"), ("h1", "r:2 s:5:300")], {"LAGGARD_WINDOWS": "steps"}):
        rank.wait()
    for host in ("h0", "h1"):
        lab.signal(f"agent-{host}", signal.SIGTERM)
    for host in ("h0", "h1"):
        lab.roles[f"agent-{host}"].wait(20)
    file, = lab.folder.glob("run.rows/1-1-*")
    if not CONTROL:
        file.chmod(0)
    out = lab.folder / "t.lag"
    done = subprocess.run(["setpriv", "--bounding-set=-dac_override,-dac_read_search", lab.laggard, "close", "--rows",
                           file.parent, "--out", out], capture_output=True, text=True, timeout=60)
    print(done.stdout, done.stderr)
    saved = saved_in(lines("windows", out)) if out.exists() else 0
    is_named = file.name in done.stdout + done.stderr
    return saved == 300 or (is_named and done.returncode != 0), (
        f"expected 300 steps, or a failure that names the file; came {saved} steps, status {done.returncode}, "
        f"and the file {'named' if is_named else 'not named'}")


main(test)
