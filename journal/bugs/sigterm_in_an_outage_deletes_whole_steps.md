# SIGTERM during a host's outage deleted its whole steps

**Found by** an independent test of the launcher.

**How it showed** A host was cut off for 17 s and the job was cancelled meanwhile. Some 57 whole steps became a final
gap, and the host then freed their rows.

**Cause** In a hurry the root was told to end at once, and gave up on silent ranks after 10 s. The run would have been
abandoned, which keeps it open, only after 12 s.

**Fix** The root is told only while it misses no rank. If it misses some after it was told, hurried or not, the run is
abandoned 2.5 s before it would give up. Ranks that never recorded have a flag of their own. Keeping the rows and
mending the end afterwards was rejected: the hosts that are heard free their rows of a gap. The cost is that such a
trace comes from kept rows, a few seconds later.

**Test** `tests/bugs/salvage/sigterm_in_an_outage_deletes_whole_steps.py`.
