#!/usr/bin/python3
"""Ranks that finished in a damaged block are said to have finished at its end.

Trigger: rank 3 finishes after step 83, and a bit flips in the manifest of that block. CONTROL=1: no bit flips.
"""
import re

import numpy as np
from lib.values import CONTROL, flip_bit, folder, laggard, must, records, verdict, write_export

folder()
write_export("t.csv", np.full((256, 16, 2), 10**7), ends=[84 if rank == 3 else 256 for rank in range(16)])
must("replay", "t.csv", "--out", "t.lag")
if not CONTROL:
    offset, manifest_bytes, _ = [record for record in records("t.lag") if record[2] > 0][1]
    flip_bit("t.lag", offset + 64 + manifest_bytes // 4)
answers = [laggard(command, "t.lag").stdout for command in ("info", "report")]
said = [when for answer in answers for when in re.findall(r"ank 3 finished ([\w -]+)", answer)]
true = "after step 83" if CONTROL else "in the lost steps 64-127"
verdict(said == [true, true], true, said)
