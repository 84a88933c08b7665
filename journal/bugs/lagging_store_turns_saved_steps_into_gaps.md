# With two long-lived stores out, `run` copied the third however far behind it was

**Found by** an independent test of the stores and the operator's tools.

**How it showed** 600 saved steps were a gap that blamed a full ring, and `run` said that the trace had more than the
stores.

**Cause** Any one store counted as having read the stores.

**Fix** The rule in [close_rows_drops_saved_windows](close_rows_drops_saved_windows.md). The gap is `out_of_reach`, the
rows stay, and the printed command completes the run once two stores are back.

**Test** `tests/bugs/stores/lagging_store_turns_saved_steps_into_gaps.py`, and
`tests/bugs/salvage/every_ending_keeps_its_windows.py`.
