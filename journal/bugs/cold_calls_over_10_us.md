# Recording calls take over 10 µs once the program's work has emptied the caches

**Found by** measurements of the recorder, and again by an independent test of it.

**How it showed** After 20 ms of writing through 128 MB, on a busy virtual machine, the medians were 2.2 µs for a bare
`clock_gettime`, 6.3 for `laggard_end`, 12.8 for `laggard_step`, 9.7 for an MPI wrapper and 23 for one at a new site.

**Cause** Such a call touches some 25 cold pages, and at a new site it also copies up to 16 KB of stack.

**Still open** No new attempt was made. [Asking for all pages at once](../inside-the-process.md#what-a-call-costs) had gained only
10 to 15%. The copy cannot move to the agent, which may not be allowed to read the rank's memory. With the MPI library, a step's
end now also ends a stretch, which adds to it: it took 6 to 10 µs before, under another load.

A later run, at a load of 130, gave 6.7 µs for `laggard_end`, 13.4 for `laggard_step`, 7.3 for a wrapper and 13.6 at a new site.

**Test** `tests/bugs/call_cost/cold_calls_over_10_us.py`, which is expected to fail.
