# An outstanding nonblocking write slowed each call on many requests

**Found by** an independent test of the new booking.

**How it showed** A poll of 2,000 requests took 16 µs in place of 1.6.

**Cause** The search for [requests of I/O](nonblocking_output_is_a_wait.md) read 16 slots for each that was not there.

**Fix** One byte now says whether to search at all.

**Test** `tests/bugs/call_cost/open_file_request_slows_every_poll.py`.
