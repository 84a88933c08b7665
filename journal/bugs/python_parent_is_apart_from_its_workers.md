# A Python parent is apart from its workers

**Found by** An independent test of the fixes to launches and the recorder, by a model.

**How it showed** A script was rank 0 and spawned three more. It was stored as a group of its own, so the report called it a slow group, not an overloaded rank.

**Cause** `digest_of_script` has the name of the script for the parent, and nothing for workers that run under `-c`.

**Fix** A worker that was started with `-c` takes its parent's digest.

**Test** `tests/bugs/launch/python_parent_is_apart_from_its_workers.py`.
