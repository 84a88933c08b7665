# Nothing large could be read over a slow link

**Found by** independent tests of the core and of long runs.

**How it showed** At 20 Mbit/s `close` said that no store has record 0, and an emptied store never recovered. At 100
Mbit/s `verify --decode` called an intact run damaged.

**Cause** The fetcher took a piece that was still arriving for silence after 200 ms, and asked the next store for it
too. The copies crowded each other out, and those that came late were dropped.

**Fix** A node can now see that a message is arriving, and the fetcher, the search for two stores and `runs` wait for as
long as one is. Patience follows the last answer's time, and a late answer counts in the next round. 6.8 MB now cross 20
Mbit/s in 3.2 s, where the link needs 2.7. Stores out of reach are an error of their own, and not damage. A store that
dies in the middle of a piece now costs 1 s, not 0.2.

**Test** `tests/bugs/failover/slow_link_cannot_read.py`, `tests/bugs/failover/slow_link_says_damaged.py`,
`tests/bugs/failover/slow_link_never_fetches.py`, and `src/store/fetcher_test.cc`.
