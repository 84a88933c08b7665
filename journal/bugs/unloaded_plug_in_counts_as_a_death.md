# A process that unloaded its static recorder, and exited with 0, was saved as dead

**Found by** A reading of the first round of fixes.

**How it showed** Its last step, and all that other ranks ended after it, were gaps. So they were if a library's library
started the recorder in a constructor.

**Cause** Only objects before the loader in its list were known to be there from the start. For the others, a call of
the exit handler by the destructors might have been any `exit`, so it finished nothing.

**Fix** The objects from the start end at the first one after the loader that no earlier one needs. They all use
`on_exit`. In a plug-in, unloading finishes. A plug-in that another library's constructor loads and starts before `main`
cannot tell `exit(1)` from being unloaded, and finishes then too.

**Test** `unloaded_plug_in_counts_as_a_death.py`, which failed before.
