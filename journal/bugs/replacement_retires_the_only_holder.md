# A replacement retires a sound store while another recovers from it

**Found by** an independent test of the stores, by a model, as a lead.

**How it showed** A retired replacement that comes back with an empty disk and its usual command retires its successor.
That alone loses nothing, and is the very command with which an operator moves a store back. But if another store was
recovering a lost folder just then, records that only the successor held were lost.

**Cause** A replacement claimed its place as soon as it had heard both peers.

**Fix** While a peer recovers an empty or old folder, it waits until the store in its place has not served for 3 s.

**Test** `Log.AReplacementDoesNotRetireTheOnlyHolderOfSavedRecords` in the simulation.
