#!/usr/bin/python3
"""Rows that were kept in shared memory, since no disk had room, are deleted by a run that starts an hour later.

Trigger: their folder is two hours old. With CONTROL=1 it is new. An equally old folder without rows must go.
"""
import os
import secrets
import shutil
import time
from pathlib import Path

from lib.answers import CONTROL, FOLDER, laggard, verdict

with_rows, without = (Path(f"/dev/shm/laggard-{secrets.token_hex(8)}") for _ in range(2))
rows = with_rows / f"tide.{with_rows.name}.rows/n0"
try:
    for file in rows, with_rows / "leftover", without / "leftover":
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("x")
    for folder in [without] if CONTROL else [with_rows, without]:
        os.utime(folder, (time.time() - 7200,) * 2)
    laggard("simulate", "--ranks", 2, "--steps", 2, "--out", f"{FOLDER}/t.lag")
    came = [rows.exists(), (with_rows / "leftover").exists(), without.exists()]
finally:
    for folder in with_rows, without:
        shutil.rmtree(folder, ignore_errors=True)
verdict(came != [True, CONTROL, False], "the rows, and nothing else that is old", came)
