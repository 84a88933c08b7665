# Records travel in pieces

## The problem

A record can have 96 MB, and heartbeats share its connection. A lease lasts 1.5 s. Three copies of
such a record need 2.3 s on a 1 Gbit/s link, so a healthy root might lose its lease by saving.

## Options

`experiments/whole-records/run.sh` saves records of 96 MB through a link shaped to 1 Gbit/s. The
other columns are `build/store_bench --piece-bytes N` on plain loopback, on a busy machine.

| Piece | 96 MB at 1 Gbit/s | A save of 0.8 MB | Refilling 560 MB |
|---|---|---|---|
| The whole record | Three saves not done after 40 s | | |
| 2 MiB | 2.8 s | 13 ms | 3.7 s |
| 256 KiB | 2.8 s | 12 ms | 5.8 s |

A lease that grows with the record's size would also work, but only for a link speed guessed in
advance, and it would lengthen a failover.

## The choice

Pieces of 2 MiB, one at a time to each store. A usual record is then one piece, and a 96 MB one
reaches 82% of the link's rate without any window. It also bounds the queues: a store that stops
answering is sent one piece and then only heartbeats. The store names the size in its status, which
lets the simulation run the same code with pieces of 300 bytes.

## Catching up

One of 100,000 simulated seeds (5007282) missed the 15 s in which saving must resume. A store had been
away for 131 s while another was replaced, so nothing could be saved until it had caught up, and that
took 15.1 s. It asked for one piece's worth of records, synced them, and asked again.

Now a read spans eight pieces, which still travel one at a time. Any change moves a seed's random
draws, so we compared by switching only at the moment of healing, after the same 300 s of faults:

| Pieces for each sync | 1 | 4 | 8 | 16 |
|---|---|---|---|---|
| Seconds until saving resumed | 15.1 | 11.2 | 9.5 | 8.7 |

Eight is 16 MB in memory for each run that is copied. Fetching during the write would gain more, but
would need a second record in flight in the replica, where the log's safety lies.
