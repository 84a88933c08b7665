"""Rows that earlier releases kept. Every later version must complete their runs: never make them again.

Each archive of golden/kept-rows is named after the release whose `run` made it: 1.1 is 3bb600d, 1.2 is 1908e41 and 1.3
is 1134e43. Release 1.0 kept no rows. The stores' disks filled up in the middle of a job, its host kept the rest, and
all was killed. An archive has those rows, two stores' folders, the program's source, and the trace that release 1.3's
`close` made of them.

steps, ticks   Four ranks. Rank 2 finishes after 80 steps, rank 3 is killed after 100, and the others finish after 120.
               In step s, rank r worked for 5 ms + r us + s ns.
ring-of-1.0    The same, linked with the static recorder of release 1.0.
sampled        An unmodified MPI program. Both ranks compute in `advect`, and rank 1 then sleeps in `await_disk`.
queued         The same, on one core beside two busy processes.
naps           An unmodified program whose rank 0 waits for three quarters of each step, in MPI_Test and usleep.
"""

import csv
import os
import re
import shutil
import subprocess
from collections import Counter
from itertools import takewhile
from pathlib import Path

import pytest
from under_test import SANITIZED

GOLDEN = Path(__file__).with_name("golden") / "kept-rows"
EARLIER = "closed-by-1.3.lag"
CLOSE = "close", "tide", "--data", "store0", "--data", "store1", "--rows", "rows"
SAMPLED = ["1.1-sampled", "1.2-sampled", "1.2-queued", "1.2-naps", "1.3-sampled"]

# Those jobs' stacks ended in two functions of their C library, which are known only by where they begin in its file.
LIBC = """
.org 0x271d0 - 0x1000; .cfi_startproc
.org 0x27280 - 0x1000; .cfi_endproc; .cfi_startproc
.org 0x273d0 - 0x1000; .cfi_endproc
"""
INODE = """
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fstat(int file, struct stat* facts) {
  const int result = syscall(SYS_fstat, file, facts);
  if (result == 0 && facts->st_ino == PROGRAM_NOW) facts->st_ino = PROGRAM_THEN;
  else if (result == 0 && facts->st_ino == LIBC_NOW) facts->st_ino = LIBC_THEN;
  return result;
}
"""


def put_program_back(folder):
    """Before release 1.3, rows had no names without their program and its C library, known by path and inode.

    A copy of the program and an empty library with the same two functions stand in, and no other library is found."""
    subprocess.run(["cc", "-shared", "-nostdlib", "-Wl,--eh-frame-hdr,-Ttext=0x1000", "-xassembler", "-", "-o",
                    "libc.so.6"], input=LIBC, text=True, cwd=folder, check=True)
    files, inodes = {"PROGRAM": folder / "model", "LIBC": folder / "libc.so.6"}, {}
    for maps in folder.glob("rows/*/*.maps"):
        text = maps.read_text().replace(" /", " /absent/")
        for name, file in files.items():
            inode, path = re.search(rf"(\d+) +(/.*/{file.name})$", text, re.MULTILINE).groups()
            text = text.replace(path, str(file))
            inodes |= {f"{name}_THEN": inode, f"{name}_NOW": file.stat().st_ino}
        maps.write_text(text)
    subprocess.run(["cc", "-shared", "-fPIC", *(f"-D{name}={inode}" for name, inode in inodes.items()), "-xc", "-",
                    "-o", "inode.so"], input=INODE, text=True, cwd=folder, check=True)
    return {**os.environ, "LD_PRELOAD": str(folder / "inode.so"),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}


def unpack(laggard, name):
    """Returns the folder of its one host."""
    subprocess.run(["tar", "-xzf", GOLDEN / f"{name}.tar.gz", "--no-same-owner"], cwd=laggard.folder, check=True)
    return laggard.folder / "rows" / "n0"


def close(laggard, name, damage=None):
    """Makes t.lag."""
    host = unpack(laggard, name)
    if damage:
        damage(host)
    variables = put_program_back(laggard.folder) if name in SAMPLED and name < "1.3" else None
    done = laggard(*CLOSE, "--out", "t.lag", env=variables)
    assert not done.stderr
    laggard("verify", "t.lag", "--decode")


def saved_steps(laggard, trace):
    return {step for window in laggard.json("windows", trace) if window["state"] == "saved"
            for step in range(window["first_step"], window["first_step"] + window["steps"])}


def exact_values(laggard, trace):
    return {(line["first_step"], line["region"], rank): ns for line in laggard.json("slowest", trace)
            for rank, ns in zip(line["ranks"], line["ns"]) if ns}


def shares(laggard, trace, rank, kind=None):
    """Of a rank's time in the last 150 steps, all of which were kept rows."""
    first, sums = max(saved_steps(laggard, trace)) - 150, Counter()
    for row in csv.DictReader(laggard("export", trace, "--steps", f"{first}-", "--ranks", rank).stdout.splitlines()):
        if kind in (None, row["kind"]):
            sums[row["region"], row["kind"]] += int(row["ns"] or 0)
    return Counter({region: ns / sum(sums.values()) for region, ns in sums.items()})


def share_with(word, of):
    return sum(share for (region, _), share in of.items() if word in region)


def sums_by_time(laggard, trace):
    """Each rank's exact time in each region so far, at the end of each window before the first gap."""
    values, so_far, sums = exact_values(laggard, trace), Counter(), {}
    for window in takewhile(lambda window: window["state"] == "saved", laggard.json("windows", trace)):
        so_far += {place[1:]: ns for place, ns in values.items() if place[0] == window["first_step"]}
        sums[window["begin_ns"] + window["wall_ns"]] = dict(so_far)
    return sums


@pytest.mark.parametrize("name", ["1.1-steps", "1.3-steps", "1.3-ring-of-1.0"])
def test_every_step_that_release_1_3_saved_has_the_same_values(laggard, name):
    close(laggard, name)
    steps = saved_steps(laggard, EARLIER)
    assert len(steps) == 100 and steps <= saved_steps(laggard, "t.lag")
    values = exact_values(laggard, "t.lag")
    assert {place: ns for place, ns in values.items() if place[0] in steps} == exact_values(laggard, EARLIER)
    assert all(ns == 5_000_000 + 1000 * rank + step for (step, region, rank), ns in values.items() if region == "work")
    assert "died" in laggard("info", "t.lag").stdout


@pytest.mark.parametrize("name", ["1.2-ticks", "1.3-ticks"])
def test_ticks_add_up_to_what_release_1_3_saved(laggard, name):
    """Their length is the root's choice. Release 1.3 took 10 ms."""
    close(laggard, name)
    now, then = (sums_by_time(laggard, trace) for trace in ("t.lag", EARLIER))
    common = now.keys() & then.keys()
    assert len(common) >= 80 and max(common) >= max(then) - 10_000_000
    assert all(now[ns] == then[ns] for ns in common)
    assert "died" in laggard("info", "t.lag").stdout


@pytest.mark.parametrize("name", SAMPLED)
def test_functions_have_the_time_that_release_1_3_gave_them(laggard, name):
    close(laggard, name)
    assert saved_steps(laggard, "t.lag") == saved_steps(laggard, EARLIER)
    for rank in range(2):
        now, then = (shares(laggard, trace, rank) for trace in ("t.lag", EARLIER))
        assert all(abs(now[region] - then[region]) < 0.03 for region in {*now, *then}), (now, then)


def test_rows_of_1_1_keep_their_names(laggard):
    close(laggard, "1.1-sampled")
    assert share_with("advect", shares(laggard, "t.lag", 1, "work")) > 0.01


@pytest.mark.parametrize("name", ["1.2-sampled", "1.2-queued"])
def test_rows_of_1_2_give_no_sleep_to_a_rank_that_never_slept(laggard, name):
    close(laggard, name)
    assert share_with("await_disk", shares(laggard, "t.lag", 0, "work")) < 0.02


def test_naps_between_polls_that_release_1_2_timed_are_waits(laggard):
    close(laggard, "1.2-naps")
    assert sum(share for (_, kind), share in shares(laggard, "t.lag", 0).items() if kind == "wait") > 0.5


def overwrite(path, offset, length=1):
    """Flips one bit, or makes zeros."""
    data = bytearray(path.read_bytes())
    data[offset:offset + length] = [data[offset] ^ 1] if length == 1 else bytes(length)
    path.write_bytes(data)


@pytest.mark.parametrize("file, offset, length", [
    *(("1.ring", offset, 1) for offset in (0, 8, 14, 16, 21, 25, 29, 56, 64, 88, 92, 97, 105)),
    ("1.ring", 0, 4096), ("1.ring", 4096, 4096), ("index", 5, 1), ("heads", 40, 1)])
def test_damage_to_a_rings_header_or_to_its_second_copy_costs_nothing(laggard, file, offset, length):
    close(laggard, "1.3-steps", lambda host: overwrite(host / file, offset, length))
    assert exact_values(laggard, EARLIER).items() <= exact_values(laggard, "t.lag").items()


def test_a_damaged_header_without_a_second_copy_gives_the_saved_steps_with_a_mark(laggard):
    overwrite(unpack(laggard, "1.1-steps") / "1.ring", 8)
    assert "lacks its last steps" in laggard(*CLOSE, "--out", "t.lag").stderr
    assert saved_steps(laggard, "t.lag") == set(range(64))
    assert laggard.json("info", "t.lag")[0]["may_lack_rows"]


def test_notes_on_names_that_are_cut_short_are_taken_from_their_second_copy(laggard):
    def cut_short(host):
        notes = [*host.glob("paths-*regions"), *host.glob("paths-*.history")]
        for note in notes[1:]:
            os.truncate(note, note.stat().st_size // 2)
        notes[0].unlink()

    close(laggard, "1.3-sampled", cut_short)
    now, then = (shares(laggard, trace, 1) for trace in ("t.lag", EARLIER))
    assert all(abs(now[region] - then[region]) < 0.03 for region in {*now, *then}), (now, then)


def test_notes_on_names_with_other_and_longer_content_are_taken_from_their_second_copy(laggard):
    def replace(host):
        notes = [*host.glob("paths-*regions"), *host.glob("paths-*.history")]
        assert notes
        for note in notes:
            note.write_bytes(b"something else, and longer" * (1 + note.stat().st_size))

    close(laggard, "1.3-sampled", replace)
    now, then = (shares(laggard, trace, 1) for trace in ("t.lag", EARLIER))
    assert all(abs(now[region] - then[region]) < 0.03 for region in {*now, *then}), (now, then)


def test_second_copies_that_are_cut_short_cost_nothing(laggard):
    close(laggard, "1.3-steps", lambda host: os.truncate(host / "heads", 20))
    assert exact_values(laggard, EARLIER).items() <= exact_values(laggard, "t.lag").items()


def test_a_partial_copy_beside_a_whole_one_costs_nothing(laggard):
    def copy_in_part(host):
        part = shutil.copytree(host, host.with_name("a-part"), symlinks=True)
        (part / "2.ring").unlink()
        os.truncate(part / "3.ring", 100_000)

    close(laggard, "1.3-steps", copy_in_part)
    assert exact_values(laggard, EARLIER).items() <= exact_values(laggard, "t.lag").items()


def test_an_identity_and_settings_that_were_never_synced_are_not_needed(laggard):
    close(laggard, "1.3-steps", lambda host: [(host / name).write_text("") for name in ("identity", "settings")])
    assert exact_values(laggard, EARLIER).items() <= exact_values(laggard, "t.lag").items()


@pytest.mark.skipif(SANITIZED, reason="no library can be loaded ahead of the sanitizers'")
def test_an_encoder_that_crashes_in_salvage_costs_only_the_steps_that_it_crashes_on(laggard):
    close(laggard, "1.3-steps")
    library = laggard.folder / "poison.so"
    subprocess.run(["cc", "-shared", "-fPIC", GOLDEN.parents[1] / "stepper/poison.c", "-o", library], check=True)
    (laggard.folder / "poison").touch()
    laggard(*CLOSE, "--out", "poisoned.lag", env=os.environ | {"LD_PRELOAD": str(library)})
    laggard("verify", "poisoned.lag", "--decode")
    uncodable = {step for window in laggard.json("windows", "poisoned.lag") if window.get("reason") == "uncodable"
                 for step in range(window["first_step"], window["first_step"] + window["steps"])}
    saved = saved_steps(laggard, "poisoned.lag")
    assert saved and uncodable and saved | uncodable == saved_steps(laggard, "t.lag")
