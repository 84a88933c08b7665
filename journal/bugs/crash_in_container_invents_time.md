# A crash of ranks in a container stretches the run

**Found by.** An independent test of the clients and connectors.

**How it showed.** Ranks in their own process namespace aborted after 3 s. The trace had 17 s, with a false finding
and a false hang.

**Cause.** A process of another namespace always counted as alive.

**Fix.** The fix of [close_rows_invents_time_for_killed_ranks](close_rows_invents_time_for_killed_ranks.md) mends it
too.

**Test.** `tests/bugs/ends/crash_in_container_invents_time.py`.
