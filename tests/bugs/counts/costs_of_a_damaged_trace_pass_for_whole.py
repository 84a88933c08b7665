#!/usr/bin/python3
"""`export --format costs` leaves out damaged blocks without a word, and exits with 0.

Rank 3 takes twice as long in the second of two blocks, and has the speed 0.67. With one bad bit in that block, the
costs give it 1.0. Nothing is said, and the status is 0. The export of weights names the damage.

Promise: N4, docs/exports.md: "A command that finds damage says where, and exits with status 1";
docs/spec/format.md: the others "stop at one that they need".
Trigger: the bad bit. CONTROL=1 has none.
Cause: `costs_as_json` uses the readers of the report, which pass over unreadable blocks, and does not ask what they
left out.
"""
import json

import numpy as np

from lib.answers import CONTROL, FOLDER, laggard, noisy, trace_of, verdict
from lib.case import records

rng = np.random.default_rng(1)
cells = np.tile(rng.integers(800, 1300, 16), (128, 1))
work = noisy(rng, (128, 16, 1), 0.02 * cells[:, :, None])
work[64:, 3] *= 2
np.save(f"{FOLDER}/cells.npy", cells)
trace = trace_of(work, "--counts", f"cells={FOLDER}/cells.npy")
offset, manifest, body = [of for of in records(trace) if of[2] > 0][1]
data = bytearray(open(trace, "rb").read())
data[offset + 56 + manifest + body // 2] ^= 0 if CONTROL else 4
open(trace, "wb").write(data)
done = laggard("export", trace, "--format", "costs", check=CONTROL)
if done.returncode:
    verdict(not done.stderr, "a word of the damage", done.stderr)
speed = json.loads(done.stdout)["groups"][0]["speeds"][3]
verdict(speed > 0.75, "the speed 0.67, or status 1", f"{speed}, with status 0 and {done.stderr!r}")
