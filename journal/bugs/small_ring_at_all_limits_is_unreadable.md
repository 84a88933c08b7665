# A small ring at all limits is unreadable

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A program named 1,024 regions and 16 counts before `laggard_init`, and ran with `--mpi-bytes` in 6 MB
of shared memory. The trace had no step, no gap and no reason, and said that both ranks had died. They had finished.
With one region fewer all was saved.

**Cause** `settle_shape` (`src/recorder/library/ring_file.cc`) adds the tool's 257 places to the early names, which have
the tool's count already. That makes one more than `kMaxRowValues`, so `check_shape` takes the ring for damaged. If all
rings are unreadable, nothing says so.

**Fix** The places are capped at `kMaxRowValues`, which allows for the tool's count.

**Test** `tests/bugs/in_process/small_ring_at_all_limits_is_unreadable.py`.
