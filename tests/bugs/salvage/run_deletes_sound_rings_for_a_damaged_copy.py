#!/usr/bin/python3
"""`run` takes a trace made from a damaged file of kept rows for whole, and deletes the sound rings and all kept rows.

The stores are out at the job's end, so each host keeps its rows. One page of one host's file reads as zeros. That host
is alive, and its rings are sound. Some 60 steps become a gap with the reason `missing`. `run` names no damaged file,
prints no `close`, and frees the rings, so the steps are lost for good. `close --rows` on such a file warns and exits 1.

Promises: L11 (kept rows go only once the trace is verified whole), L8.
Trigger: stores that are out at the end, and one lost page of a kept file. CONTROL=1 leaves the file alone.
Cause: `run` judged a trace by its end's marks alone, and salvage made none for damaged rows.
"""
import signal
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until
from lib.kept import printed_close, saved_in
from lib.orders import gaps_in, start_job

STEPS = 600


def scenario(site):
    job = start_job(site, [(host, "r:2 s:20:200 t:midway s:10:400") for host in ("n0", "n1")])
    need(until(Path("midway").exists, 40) and until(lambda: len(site.roles("store")) == 3, 3), "the job did not run")
    send(site.roles("store"), signal.SIGSTOP)
    kept = until(lambda: list(Path().glob("*.rows/n1")), 60)
    need(kept, "no rows were kept")
    if not CONTROL:
        with open(kept[0], "r+b") as file:
            file.seek(8192)
            file.write(bytes(4096))
    job.wait(70)
    until(lambda: not site.roles("host"), 5)
    said, windows = Path("said").read_text(), site.windows("t.lag")
    print(said)
    rings = site.sh("$RSH n1 'find /dev/shm -name \"*.ring\" -size +0'")[1].split()
    return saved_in(windows) == STEPS or bool(rings and printed_close(said)), (
        f"expected {STEPS} steps, or the sound ring kept and a command to complete the trace; "
        f"came {saved_in(windows)} steps "
        f"({gaps_in(windows)}), {len(rings)} rings, {len(list(Path().glob('*.rows/*')))} kept files and "
        f"{'a' if printed_close(said) else 'no'} command")


main(scenario, hosts=2)
