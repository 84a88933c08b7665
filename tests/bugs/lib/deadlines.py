"""A run whose root gives up on a host at its deadline, on a `lib.cluster` lab."""
import json
import subprocess

from lib.case import require
from lib.cluster import gap_text


def closes_whole(lab):
    """Right if `close` writes a trace with no gap."""
    trace = lab.folder / "run.lag"
    done = lab.ask("close", lab.run, "--out", trace)
    listed = subprocess.run([lab.laggard, "windows", trace, "--json"], capture_output=True, text=True, check=True)
    gaps = [window for window in map(json.loads, listed.stdout.splitlines()) if window["state"] == "gap"]
    return not gaps, f"expected every step; got {gap_text(gaps)}, and `close` said {done.stdout + done.stderr!r}"


def start_job(lab, loses_host):
    """If it `loses_host`, the agent of h0 is killed, and this returns once a gap is marked."""
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 8, "--deadline-seconds", 5])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:100:300") for host in ("h0", "h1")])
    require(lambda: lab.settled() >= 16, 20, "the first blocks")
    if loses_host:
        lab.kill("agent-h0")
        require(lab.gaps, 40, "a gap")
