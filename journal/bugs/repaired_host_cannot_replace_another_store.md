# A host whose store was replaced cannot replace another store

**Found by** an independent test of the operator's tools, by a model.

**How it showed** Store 2 had moved to a spare. `--index 0 --replace-at` with store 2's first address then exited with
"a cluster needs three stores at three different addresses". With a cluster file that is up to date it works.

**Cause** `serve` in src/cli/store.cc puts --replace-at among the file's addresses, and Directory refuses two equal ones
before any peer can say that the other is out of date.

**Fix** Only the cluster file's own addresses must differ. A replacement exits, before it claims anything, if a serving
peer says that another store still has its address.

**Test** `tests/bugs/stores/repaired_host_cannot_replace_another_store.py`.
