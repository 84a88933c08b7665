#!/usr/bin/python3
"""If one rank of three records, without a step, `run` takes half a minute and says that rows are yet to come.

Trigger: the launcher's variables promise three ranks, and only the first ever starts. CONTROL=1 lets it end steps.
"""
import subprocess
import time

from lib.cluster import APP, CONTROL, main


def test(lab):
    program, trace = lab.compile("app", APP, "-llaggard"), lab.folder / "t.lag"
    began = time.monotonic()
    done = subprocess.run(
        [
            lab.laggard,
            "run",
            "--out",
            trace,
            "--",
            "env",
            "PMI_SIZE=3",
            "PMI_RANK=0",
            program,
            "0",
            "3",
            str(time.monotonic_ns()),
            "s:10:50" if CONTROL else "n:10:50",
        ],
        cwd=lab.folder,
        capture_output=True,
        text=True,
    )
    took = time.monotonic() - began
    print(done.stderr)
    kept = list(lab.folder.glob("*.rows"))
    return (
        trace.exists() and took < 20 and not kept,
        f"expected a trace within 20 s, and no kept rows; took {took:.0f} s and kept {len(kept)} folders",
    )


main(test)
