# Run never ends after its standby is saved

**Found by** an independent test of the fixes to the tree and the clock, by a model.

**How it showed** A run with a lost host never ends, and its roles never exit. Release 1.4.0 ends it after the deadline.

**Cause** Not traced. The root saves the standby ticks and the gap after them, but no end.

**Fix** The standby tells of their ends too.

**Test** `ends/run_never_ends_after_its_standby_is_saved`.
