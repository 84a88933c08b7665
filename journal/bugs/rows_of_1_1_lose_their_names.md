# Rows that release 1.1 kept lost all their names

**Found by** an independent test of the stores.

**How it showed** `close --rows` turned all their time into `other work`, without a word.

**Cause** The path file had changed its layout and its calls' numbers, and kept its magic.

**Fix** The agent knows such a file by its size, converts it, and takes each meter's division from that release's note of
samples. Today's layout keeps every field of release 1.2 in its place.

**Test** `tests/test_golden_kept_rows.py`.
