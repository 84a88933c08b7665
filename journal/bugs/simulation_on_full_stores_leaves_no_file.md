# A simulation that was stopped on full stores got no file

**Found by** holding each writer of a trace to the rule that `--out` is written whatever long-lived stores do.

**How it showed** `simulate --cluster --out` was stopped while the stores were full. They served every saved window, but no file was written.

**Cause** It copied the run only once the stores had taken its end.

**Fix** If they do not, it writes what can be read, by the same code as `run`, and prints the command that ends the run there. It still exits with 1.

**Test** `test_a_simulation_that_is_stopped_on_full_stores_gets_its_saved_windows` in `tests/test_stores.py`.
