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

**The target is missed.** `bench/recorder/cold_calls.c` ran twice with each version on an idle machine, 100 rounds each, before the mending below. These are µs.

| | Median, before | After | 90th percentile, before | After |
|---|---|---|---|---|
| A call that does nothing | 1.7, 1.9 | 2.7, 3.0 | 2.8, 3.1 | 3.3, 3.6 |
| `laggard_begin` | 5.5, 5.0 | 5.4, 5.7 | 6.2, 7.0 | 5.9, 6.9 |
| `laggard_end` | 4.7, 5.1 | 3.9, 4.9 | 5.7, 6.6 | 5.2, 6.8 |
| `laggard_step` | 5.5, 5.6 | 5.0, 5.5 | 6.5, 7.2 | 5.8, 7.5 |

So between separate processes the gain hardly shows, and even the call that does nothing differs by 1 µs. That call's worst of 100 was 3.4 to 5.7 µs, which is the floor and leaves a target of 6 almost no room.
What remains above it is 15 KB of publishing code. Only a ring of raw readings, which the agent would code and check, removes that. It was not built.

**Wrong guess.** At first any next booking took that reading. But an MPI call books twice, so it paid for the clock in the same cold call, and touched 24 more cache lines.
