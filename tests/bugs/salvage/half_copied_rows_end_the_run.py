#!/usr/bin/python3
"""`close --rows` on a folder that is still being copied ends the run on long-lived stores, with its last steps a gap.

Promises: absent rows are gaps that the printed command completes later, and an end there takes every rank's rows.
Trigger: the printed command runs while one segment is cut short, and again when all of it has come.
    CONTROL=1 runs it only then.
"""
import glob

from lib.stores import CONTROL, Stores, descendants, kill_descendants, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    before = descendants()
    stores.start_job([program, 4, 100, 64, 5])
    wait_until(lambda: stores.saved() >= 56, 30, "saved steps")
    stores.stop()
    open("a/go", "w").close()
    segment = wait_until(lambda: glob.glob("a/*.rows/*"), 40, "kept rows")[0]
    kill_descendants(spare=before)
    stores.start_all()
    close = "close", "tide", "--rows", segment.rsplit("/", 1)[0], "--out"
    whole = open(segment, "rb").read()
    warned = CONTROL
    if not CONTROL:
        open(segment, "wb").write(whole[:len(whole) // 2])
        warned = "lacks its last steps" in stores(*close, "early.lag").stderr
        open(segment, "wb").write(whole)
    done = stores(*close, "late.lag")
    print(done.stdout, done.stderr)
    saved = len(laggard.saved_steps("late.lag")), stores.saved()
    return warned and saved == (100, 100), (
        f"expected a warning, and then 100 saved steps in the file and on the stores; came {warned} and {saved}")


main(case)
