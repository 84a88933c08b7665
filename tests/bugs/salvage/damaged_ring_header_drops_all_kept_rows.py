#!/usr/bin/python3
"""One bad bit in a kept ring's header costs all kept rows. At first `close` even said that it had them.

Trigger: in turn, a bit flips in each part of either head of a host's segment, or that head turns to zeros. Each time
the trace must be that of the sound rows. A bad bit in a piece must cost one step, with a warning, and none if a sound
copy is given too. The rows of release 1.3 are damaged in tests/test_golden_kept_rows.py.
CONTROL=1 damages nothing.
"""
import glob
import shutil

from lib.stores import CONTROL, main

STEPS = 200
FRAME_BYTES = 24


def flip(offset):
    def damage(data):
        data[offset] ^= 1
    return damage


def zero(first, end):
    def damage(data):
        data[first:end] = bytes(len(data[first:end]))
    return damage


def case(laggard):
    rows, _ = laggard.killed_job_with_rows("a", laggard.build_program(), steps=STEPS)
    folders = [word for index in range(3) for word in ("--data", f"a/WORK/store{index}")]

    def close(name, damage, *more):
        shutil.copytree(rows, name)
        [path] = glob.glob(f"{name}/*")
        data = bytearray(open(path, "rb").read())
        if not CONTROL:
            damage(data)
        open(path, "wb").write(data)
        return laggard("close", "tide", *folders, "--rows", name, *more, "--out", f"{name}.lag")

    def is_whole(name):
        lists = laggard("slowest", f"{name}.lag", "--regions", "work", "--json").stdout
        return all(str([5_000_000 + 1000 * rank + step for rank in (3, 2, 1, 0)]).replace(" ", "") in lists
                   for step in range(STEPS))

    sound = open(glob.glob(f"{rows}/*")[0], "rb").read()
    head = FRAME_BYTES + int.from_bytes(sound[8:16], "little")
    damages = {**{f"at{offset}": flip(offset) for place in (0, 6, 8, 16, 30, head // 2, head - 1)
                  for offset in (place, -1 - place)},
               "first": zero(0, head), "last": zero(-head, None)}
    wrong = [name for name, damage in damages.items() if close(name, damage).stderr or not is_whole(name)]

    # Amid the second rank's pieces. The file's middle can lie in that rank's last piece, which belongs to no step.
    in_a_step = head + (len(sound) - 2 * head) * 3 // 8
    done = close("piece", flip(in_a_step))
    if not CONTROL and (len(laggard.saved_steps("piece.lag")) != STEPS - 1 or "is damaged" not in done.stderr):
        wrong.append("piece")
    if close("twice", flip(in_a_step), "--rows", rows).stderr or not is_whole("twice"):
        wrong.append("twice")
    return not wrong, f"expected all {STEPS} steps after each damage; wrong: {wrong or 'none'}"


main(case)
