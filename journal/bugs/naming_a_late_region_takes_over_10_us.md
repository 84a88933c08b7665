# Naming a region past the 128th took over 10 µs

**Found by** measurements of the recorder.

**How it showed** `laggard_region` took 24 µs at the 99th percentile. Most programs name a timer at its first use, within a step.

**Cause** The call had the kernel give the ring [two more pages](../many-regions.md).

**Fix** A process takes the memory for all 1,024 regions at set-up. The ring still gets longer only as regions are named, so steps touch no more of it than before.
In three alternating runs on a quiet host, the 99th percentile was 0.9 to 1.8 µs, against 22 to 144 µs for release 1.4.0.

| Not chosen | Why |
|---|---|
| One page a call | The kernel's time for a page has no bound |
| The agent takes the memory ahead | Hundreds of names come within a millisecond, often before there is an agent. And each page would still cost a step a fault |
| A thread takes it | The libraries start none |

**Cost** A program with regions of its own has a ring of 10.2 MB a rank (8.2 without the MPI library), where release 1.4.0 had 1.4 MB for up to 150 regions. An unmodified one is as before.

**Left** Naming takes the memory as before if all ranks' rings would fill over an eighth of the free shared memory, since MPI needs that too. So it does for a
module that an unmodified program loads late, and for a handle without `max_regions`, of which a program may have 65,000.

**Test** `test_naming_every_region_stays_out_of_the_kernel` in `tests/test_recorder.py`. `bench/recorder/limits.py` times it.
