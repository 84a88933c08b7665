# A job does not follow stores that are replaced between its launches

**Found by** an independent test of the operator's tools, by a model.

**How it showed** The three stores were replaced in turn between two launches, and the cluster file was brought up to
date. The second launch saved nothing on them. `run` wrote its short trace from the rings 42 s later, and blamed stores
that were serving. It was the same before a first launch, and with two replacements and the third store down.

**Cause** Only a running launch's watchers ask where the stores are (src/launch/protocol/prober.cc), and `run` reads the
cluster file once.

**Fix** The coordinator keeps its own directory (`LastingStores`), asks the stores once a second while no launch runs,
and gives each new launch what it knows. That costs each store one small message a second for each such job. A
coordinator that takes over from a dead one knows only the cluster file and what it recalls of earlier launches, so one
of those addresses must still work. It starts within seconds, which is less than three replacements take.

**Test** `tests/bugs/launch/later_launch_misses_replaced_stores.py`, and
`tests/bugs/launch/successor_misses_replaced_stores.py` after `run` has died.
