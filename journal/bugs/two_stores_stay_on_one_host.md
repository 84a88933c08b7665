# Two stores stay on one host

**Found by** An independent test of `laggard run`, by a model.

**How it showed** In a job of three hosts, a cut of 20 s leaves two stores on one host for good, and the healed host
without any. Both copies of a saved window can then lie on one host, whose loss stops all saving and reading. `run`
gives no warning.

**Cause** A store moved only if it was silent.

**Fix** A host with two sound stores invites one that has none to take the newer. Its wait of 3 s doubles with each try,
since stores may fail on the other host. Each such move copies the run once.

**Test** `launch/two_stores_stay_on_one_host`, which fails without the fix.
