#!/usr/bin/python3
"""A run is removed by force while `laggard run` records it. Its job must go on, be told, end, and not bring it back.

Promise: docs/removing.md#when-it-is-refused. With CONTROL=1 it is removed once its job has ended.
"""
import glob
from pathlib import Path

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    job = stores.start_job([laggard.build_program(), 4, 100, 64, 5])
    wait_until(stores.saved, 30, "saved steps")
    if "still being recorded" not in (said := stores("remove", "tide").stderr):
        return False, f"expected a refusal without --force; came {said!r}"
    if not CONTROL:
        stores("remove", "tide", "--force", must=True)
        if not wait_until(lambda: "or removed" in Path("a/run.txt").read_text(), 40):
            return False, f"expected a warning; came {Path('a/run.txt').read_text()!r}"
    Path("a/go").touch()
    status = job.wait(120)
    stores("remove", "tide", must=True)
    print(Path("a/run.txt").read_text())
    left = sorted(Path(file).name for file in glob.glob("cluster?/*/*"))
    told = [stores(*words).stderr for words in (["report", "tide"], ["close", "tide"], ["status", "--run", "tide"])]
    right = status == 0 and left == ["tide.state"] * 3 and all("was removed" in line for line in told)
    return right and not stores.listing("run"), (
        f"expected status 0, three notes, and readers that are told; came {status}, {left} and {told}")


main(case)
