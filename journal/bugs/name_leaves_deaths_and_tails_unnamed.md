# `name` left deaths and tails unnamed

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** After `laggard name`, a rank still died in a function that had only an address.

**Cause** Only the tables of regions and the whereabouts were renamed.

**Fix** Deaths, tails and the notes of hangs are too.

**Test** `tests/bugs/function_names/name_leaves_deaths_and_tails_unnamed.py`.
