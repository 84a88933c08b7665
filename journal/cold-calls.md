# A cold call that publishes does not ask the kernel's clock

**Problem.** After work that has emptied the caches, the end of a step or a tick should take 6 µs at the 99th percentile. It took that in the median.

Copies of the library took turns in one process, on a busy virtual machine with an AMD EPYC. A call that does nothing took 2.1 to 2.5 µs there, since each cold page costs up to 1 µs.

| Change | A step's median, µs |
|---|---|
| None | 9.4 |
| The recorder's page is asked for at the entry, and the clock is read once less | 8.5 |
| The kernel's page of clock data is asked for too | 8.3. Not kept |
| The first of those, and no clock at all | 6.0 |
| The same with `-O2`, which leaves 13 KB of code for 15 | 5.8. Not kept, since it takes a seventh more instructions |
| **As built,** in a run where the old one took 8.6 | **6.7** |

**Decision.** A call that publishes after long work computes the time from the cycle counter. It does so in two ways: from the last reading at the latest rate, and from the piece's beginning at the process's mean rate.
Unless they agree within 2 µs and 15 parts in a million, or if the reading is over 2 s old, it asks the kernel as before. So a slewed clock or a stray write only costs time.
The next `laggard_begin` or `laggard_end` then takes a reading, at most ten times a second.

**Wrong guess.** At first any next booking took that reading. But an MPI call books twice, so it paid for the clock in the same cold call, and touched 24 more cache lines.
