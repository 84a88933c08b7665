#!/usr/bin/python3
"""One bad bit in a kept ring's header costs all kept rows. At first `close` even said that it had them.

Trigger: in turn, a bit of each field of one of four kept rings' header flips, a sector of it turns to zeros, and the
index or the second copy of the headers is hit. Each time the trace must be that of the sound rows. Rows without that
copy, as release 1.2 kept them, must give the saved steps with a mark.
CONTROL=1 damages nothing.
"""
import glob
import os
import shutil

from lib.stores import CONTROL, main

STEPS = 200
FIELDS = {"magic": 0, "rank": 8, "ranks": 14, "table": 16, "pieces": 21, "size": 25, "regions": 29, "opened": 56,
          "steps": 64, "table_bytes": 88, "finished": 92, "released": 97, "tail": 105}


def flip(offset):
    def damage(data):
        data[offset] ^= 1
    return damage


def zero(offset):
    def damage(data):
        data[offset:offset + 4096] = bytes(4096)
    return damage


def case(laggard):
    rows, _ = laggard.killed_job_with_rows("a", laggard.build_program(), steps=STEPS)
    folders = [word for index in range(3) for word in ("--data", f"a/WORK/store{index}")]

    def close(name, file, damage, has_heads=True):
        shutil.copytree(rows, name, symlinks=True)
        for path in glob.glob(f"{name}/*/{file}")[:not CONTROL]:
            data = bytearray(open(path, "rb").read())
            damage(data)
            open(path, "wb").write(data)
        for path in [] if has_heads else glob.glob(f"{name}/*/heads"):
            os.remove(path)
        return laggard("close", "tide", *folders, "--rows", name, "--out", f"{name}.lag")

    def is_whole(name):
        lists = laggard("slowest", f"{name}.lag", "--regions", "work", "--json").stdout
        return all(str([5_000_000 + 1000 * rank + step for rank in (3, 2, 1, 0)]).replace(" ", "") in lists
                   for step in range(STEPS))

    damages = {**{name: ("1.ring", flip(offset)) for name, offset in FIELDS.items()},
               **{f"sector{n}": ("1.ring", zero(4096 * n)) for n in range(2)},
               "index": ("index", flip(5)), "heads": ("heads", flip(40))}
    wrong = [name for name, how in damages.items() if close(name, *how).stderr or not is_whole(name)]

    done = close("old", *damages["opened"], has_heads=False)
    is_marked = (len(laggard.saved_steps("old.lag")) >= 56 and "warning" in done.stderr
                 and '"may_lack_rows":true' in laggard("info", "old.lag", "--json").stdout)
    wrong += [] if is_whole("old") or is_marked else ["old"]
    return not wrong, f"expected all {STEPS} steps after each damage; wrong: {wrong or 'none'}"


main(case)
