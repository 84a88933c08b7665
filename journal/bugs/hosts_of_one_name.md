# Two hosts of one name counted as one

**Found by** A reading of the code.

**How it showed** One host's kept rows were taken for the other's, and 0 of 400 steps were saved.

**Cause** Places, ring sets and kept rows all go by the host's name.

**Fix** Each hello also tells the machine, by its boot and its shared memory. The coordinator gives a second machine of
one name another, such as `node-3fa2c1`, which that remembers. The trace shows it.

**Test** `hosts_of_one_name.py`, and `TellsHostsOfOneNameApart`.
