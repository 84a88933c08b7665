# A root on a link of 20 Mbit/s never saved a large block

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** A block of 1.7 MB took 2 s to reach three stores. The root stepped down after 1.5 s, and so did each successor.

**Cause** A piece was one message, so neither end heard from the other until all of it had arrived.

**Fix** A piece goes as parts of 64 KiB, one right after another, and the store answers each. That holds down to about 1 Mbit/s,
and works with stores of earlier releases. It costs 31 more small messages each way for 2 MiB.

**Test** `failover/slow_root_link_saves_nothing`; `ThinLinkLog.ARecordThatTakesLongerThanTheLeaseIsSavedInOneTerm`.
