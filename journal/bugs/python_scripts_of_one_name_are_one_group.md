# Two Python scripts of one name were one group

**Found by** an independent test, by a model.

**How it showed** `ocean/run.py` and `ice/run.py` were compared with each other.

**Cause and fix** See [facts in the readers](../facts-in-readers.md#smaller-facts).

**Test** `tests/bugs/launch/python_scripts_of_one_name_are_one_group.py`, which fails without the fix.
