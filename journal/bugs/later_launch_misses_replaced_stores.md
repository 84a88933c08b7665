# A job does not follow stores that are replaced between its launches

**Found by** an independent test of the operator's tools, by a model.

**How it showed** The three stores were replaced in turn between two launches, and the cluster file was brought up to
date. The second launch saved nothing on them. `run` wrote its short trace from the rings 42 s later, and blamed stores
that were serving. It was the same before a first launch, and with two replacements and the third store down.

**Cause** Only a running launch's watchers ask where the stores are (src/launch/protocol/prober.cc), and `run` reads the
cluster file once.

**Fix** It is not mended yet.

**Test** `tests/bugs/launch/later_launch_misses_replaced_stores.py`, which is expected to fail.
