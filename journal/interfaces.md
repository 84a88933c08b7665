# The slowest interfaces

**Problem.** Only the queries of the twelve-hour run had been timed. `bench/interfaces.py` now runs every reader, export,
import and Python call on a small, a wide (32,768 ranks, 256 regions) and a long trace (a million steps of 16 ranks).
The machine was busy, so these are processor seconds, old and new in turn.

| Found | Cause | Before | After |
|---|---|---|---|
| Reading 6.4 million CSV rows | Boost.Spirit built a string for each cell, and each row was looked up in three maps | 4.9 s | 1.2 s |
| Replaying a CSV file of 1,024 hosts | Each host's fork copied the page tables of all rows. They now lie in shared memory | 85 s | 48 s |
| 40 million values as CSV | A format call for each value, and a search for the window's maximum for each region | 7.3 s | 5.3 s |
| The same as JSON Lines | | 11.1 s | 6.6 s |
| A wide `.npy` to a pipe | Buffers of 32 MB got fresh pages each time | 12 to 20 s | 8 to 10 s |
| Python's `region_tree()` | It fetched every tally | 710 MB | 179 MB |
| `errors()` | It kept the values too | 766 MB | 460 MB |
| `slowest()` | The result grew by copying | 1,498 MB | 1,023 MB |

The new CSV parser agreed with the old on three million random texts of quotes, blanks and line ends.

## Replaying a file

These are from one run each at a load of 80, so they are slower than those above.

| Found | Cause | Before | After |
|---|---|---|---|
| A CSV file of 34 million rows and 1,024 hosts | Each host had an agent, whose start, TLS handshakes and polls were four fifths of the time. A replay's hosts are only names, so now an agent sends 512 ranks and says whose they are | 144 s, 2,546 MB | 33 s, 803 MB |
| 40 million rows of 16 ranks | A row took 32 bytes, and all the file's pages stayed mapped. Plain digits went through the general parser | 40 s, 2,867 MB | 37 s, 994 MB |
| 128,000 steps of 4 ranks | Three stores, thirty messages and five tasks for each block, none of them over a tenth | 7.4 to 8.2 s | 7.3 to 8.6 s |

The handshakes took so long because that machine's OpenSSL policy prefers P-384. We left the choice of curve to the site.
The old and new reader gave the same results on 130 altered copies of two samples.

**What is left.** On a long trace nearly every reader's time is the decoding of exact lists, 60 ns an entry, even to read one rank. With
ten ranks or fewer, a plain code for each rank's values should be several times quicker. We left it out: it is a second stored form, and does
nothing for 16 ranks. The lists are 60 to 80% of `report` and `diff` there, and `stragglers` reads them twice. The viewer's sums for a process now come from
its sketches if there are ten ranks or fewer, and need no pass of their own.
