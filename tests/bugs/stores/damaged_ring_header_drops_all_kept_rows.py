#!/usr/bin/python3
"""One bad bit in a kept ring's header drops all kept rows, with no gap, while `close` says that it has them.

Trigger: a bit of `opened_unix_ns` (byte 56) flips in one of four kept rings. `close --rows` prints "closed, with
the kept rows of 4 ranks", warns of nothing and exits 0. The trace ends at step 64 of 200, as `interrupted`, without
a gap.
CONTROL=1 flips nothing.
"""
import glob

from lib_operator import CONTROL, main


def case(laggard):
    rows, _ = laggard.killed_job_with_rows("a", laggard.build_program(), steps=200)
    ring = sorted(glob.glob(f"{rows}/*/*.ring"))[1]
    data = bytearray(open(ring, "rb").read())
    data[56] ^= 0 if CONTROL else 1
    open(ring, "wb").write(data)
    folders = [word for index in range(3) for word in ("--data", f"a/WORK/store{index}")]
    done = laggard("close", "tide", *folders, "--rows", rows, "--out", "t.lag")
    print(done.stdout, done.stderr)
    steps = sum(window["steps"] for window in laggard.windows("t.lag") or [])
    is_marked = steps >= 56 and "warning" in done.stderr and laggard("info", "t.lag", "--json").stdout.count(
        '"may_lack_rows":true')
    return steps == 200 or bool(is_marked), f"expected 200 steps, or the saved ones with a mark; came {steps}"


main(case)
