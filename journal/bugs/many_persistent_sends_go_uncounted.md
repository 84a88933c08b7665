# Most of 100,000 persistent sends went uncounted

**Found by** reading the code.

**How it showed** `bytes sent` had 196,980 of 1,200,000 under release 1.4.0.

**Cause** Their table had a fixed size.

**Fix** A request that finds no slot goes to a further table, four times as large, which is mapped then. Tables never move, so other threads still need no lock.

**Test** `tests/bugs/counts/many_persistent_sends_go_uncounted.py`.
