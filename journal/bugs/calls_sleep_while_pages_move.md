# A recording call sleeps while the kernel moves the pages that it touches

**Found by** [the fault suite](../fault-check-of-run.md#the-sleeping-calls-explained), beside three builds.

**How it showed** Calls that end a step slept while the kernel compacted memory. When only one ring's pages were moved, they slept in 17 of 20 runs, and
in none of 20 without that.

**Cause** A thread that touches a page on the move waits until it has arrived.

**Still open** No fix is possible inside a process. A call runs on the program's own stack and code, whose pages move like the ring's, and only a setting
of the whole machine, `vm.compact_unevictable_allowed`, exempts locked pages. The fault suite lets a sleep pass if the same call had a minor fault while the
kernel moved pages, so another sleep could hide there. `tests/test_recorder.py` shows by itself that the calls never enter the kernel.

**Test** `tests/bugs/call_cost/calls_sleep_while_pages_move.py`, which
checks that no call sleeps once the pages have arrived.
