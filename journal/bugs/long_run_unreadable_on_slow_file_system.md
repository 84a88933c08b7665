# A long run could not be read from stores on a slow file system

**Found by** an independent test of long runs.

**How it showed** With 1 ms for an open, `info` and `close` said that no store has record 0 of 4,100.

**Cause** One read opened the log once or twice for each of 4,096 records. The reader gave up after 2.8 s, and each new
request queued the same work again.

**Fix** A read looks ahead 16 KB at a time, and ends after 64 calls of the disk. A store that is asked again for a read
in progress says so and does not queue it, and the reader goes on waiting.

**Test** `tests/bugs/readers/long_run_unreadable_on_slow_file_system.py`, and `src/store/fetcher_test.cc`.
