# `close --data` counted a replaced store's old folder as a witness

**Found by** an independent test of the stores and the operator's tools.

**How it showed** 200 of 224 saved steps were absent, with no warning.

**Cause** Only a roster's index and `recovered` were looked at.

**Fix** A folder is no witness if another's roster knows a later generation or start of its store, which also catches
backups. Nor is one whose state has a damaged slot while its log goes on. A first try also distrusted a replacement
whose roster did not say that it had taken over, but that is true of one that has lost its disk and recovered.

**Test** `tests/bugs/salvage/close_trusts_a_retired_folder.py`, and `tests/test_golden_store.py`.
