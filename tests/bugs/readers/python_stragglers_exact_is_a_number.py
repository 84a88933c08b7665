#!/usr/bin/python3
"""Python's stragglers() has 0 and 1 under `exact`, and lacks `period`, `ongoing` and `may_be_tracer`.

Promise: its columns are those of the JSON, and `exact` is true or false (docs/python.md#frames).
Trigger: `frame.loc[frame.exact]`, which pandas takes for row numbers, and so gives one episode again and again. With
    CONTROL=1 the column is converted first, and the other columns are not asked for.
Cause: STRAGGLER in _reader.py makes every field i8, and reader.cc passes on none of the three.
"""
import warnings

from lib.values import CONTROL, folder, lines, must, package, verdict

folder()
warnings.simplefilter("ignore")
must("simulate", "--pattern", "straggler", "--ranks", 64, "--steps", 412, "--out", "t.lag")
listed = lines(must("stragglers", "t.lag", "--json"))
frame = package().open("t.lag").stragglers()
expected = [episode["first_step"] for episode in listed if episode["exact"]]
assert len(expected) > 2
came = list(frame.loc[frame.exact.astype(bool) if CONTROL else frame.exact].first_step)
lacking = [] if CONTROL else sorted({"period", "ongoing", "may_be_tracer"} - set(frame))
verdict(came == expected and not lacking, f"the steps {expected}", f"{came}, and no columns {lacking}")
