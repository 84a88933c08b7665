# `--each-step` does not give stored stalls exactly

**Found by.** An independent test of values, from input to reader.

**How it showed.** On the second rung all 34 stored stalls were up to 14% off what `stragglers` called exact.

**Cause.** Stalls were laid only over columns that are shared out from a window, not over the layer of work steps.

**Fix.** They are laid over that too, with an error of zero. Reading this showed a second fault: a window of one step,
in a block whose work steps have the looser bound, was decoded from that layer but given the window's error. It is now
decoded from the windows.

**Test.** `tests/bugs/readers/each_step_ignores_stored_stalls.py`.
