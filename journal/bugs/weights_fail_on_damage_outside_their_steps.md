# In ticks, the weights of sound steps are refused if a later block is damaged

**Found by** an independent test of the clients' and readers' fixes, by a model.

**How it showed** One byte is flipped in the trace's second half. `export --format weights --steps 0-15` prints nothing, and says "cannot read steps 80-95", at about a fifth of the places. Before, it printed the weights at all of them.

**Cause** `ran_apart` now reads the summaries from half way to the first departure, whatever steps are selected, and damage there throws.

**Fix** It looks only at the selected steps.

**Test** `tests/bugs/readers/weights_fail_on_damage_outside_their_steps.py`, which is expected to fail.
