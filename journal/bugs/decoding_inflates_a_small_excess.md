# A host that is 8% slower is said to be 14% slower

**Found by** the oracle, `bench/oracle/score.py`.

**How it showed** Beside a far larger cause, a slow host's excess was too high by up to two thirds.

**Cause** Decoding moves ranks that are alike by the same amount, so the error of the peers' mean does not shrink with their number. The slow ranks are in the exact lists and have none.

**Fix** What the decoded sum lacks of the exact one goes to the peers, up to the stored bound. It is not done where ranks leave, or for a brief cause in widened windows.

**Test** `test_what_was_once_false_is_true[peers that decoding makes quicker]` in `tests/test_oracle_last_pass.py`.
