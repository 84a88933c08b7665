# Ranks 0, 8, 16 and 24-31 were worded "one rank in 8"

**Found by** An independent test of the answers.

**How it showed** Seven of eleven ranks were left out of the sentence.

**Cause** The last run could have any length, and only its first rank was printed.

**Fix** "One rank in N" needs every run to be a single rank.

**Test** `tests/bugs/report/stride_hides_ranks.py`.
