# Diff calls a run slower than its trace of 1.4

**Found by** An independent test of the fixes to figures, by a model.

**How it showed** One program, with 3 s in no region after its last step, was traced by 1.4.0 and by this release. `diff` said "B is slower: it took 3.70 s against 699 ms (+430%)". That of 1.4.0 finds no change.

**Cause** Only the new trace has `last_finish_ns`. `add_tails` gave the other only its tails in regions, so two measures are compared.

**Fix** The totals end at the finishes only if both traces have them. Otherwise both end with the last tail.

**Test** `tests/bugs/diff/diff_calls_a_run_slower_than_its_trace_of_1_4.py`.
