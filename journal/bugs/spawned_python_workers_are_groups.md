# Each worker that Python spawns is a group

**Found by** An independent test of the fixes to launches and the recorder, by a model.

**How it showed** Four workers of one script, started by the `spawn` of multiprocessing, were stored as four groups. The report advised giving the overloaded one more processes. Before Python scripts were told apart, they were one group.

**Cause** `digest_of_script` takes the text after `-c` for the name of a script, and that holds a descriptor of each worker.

**Fix** The text after `-c` is no part of the digest. The values of `-X` and `-W` are passed over, and so is the script's folder.

**Test** `tests/bugs/launch/spawned_python_workers_are_groups.py`.
