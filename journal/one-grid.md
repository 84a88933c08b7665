# One grid for ticks

**Problem.** A ring learnt where the run's ticks end only at its agent's first look. Until then it cut pieces on its own clock, and each counted in
the tick where it began. With an agent that came 100 s late, two ranks that always worked had 10.2 s and 17.9 s in one tick of 10.2 s, unmarked.

## The phase

| Option | Verdict |
|---|---|
| Share a piece between its ticks in proportion | Tried earlier. It saves times that no stretch of a life had |
| Give a piece to the tick that holds its middle | Not built. The agent reads an open piece with another rate of the cycle counter than the recorder later publishes it with, so a middle near a tick's end could count twice or never. It also needs a new field in each piece |
| The run's clock is the first ring's, sent in a hello | Not built. That reading may have waited in a socket for seconds |
| **Rings and the run's clock both start from the calendar** | Chosen |

At its first look the agent compares the ring's calendar with the run's clock, modulo the longest tick that the ring has cut. Within 40 ms it keeps
the calendar, and the usual drift makes up the rest. So pieces of 80 ms or less fit whatever the calendars say. Otherwise it takes the run's clock, and a piece that
was busy for over 40 ms and 1% past a tick's end makes a gap of the ticks on both sides.

**The price.** Where a host's calendar is wrong and its ring also hears the run's clock late, ticks that used to be saved shifted are now a gap. That was 6 of 400
simulated runs with timed ranks, whose calendars are hours apart, and 2 of 300 with right calendars, in both of which a node's steady clock had jumped.

**What failed.** With right calendars, 2 simulated runs in 1,000 still had such a gap. An aggregator that had just started knew the run's clock only from a
message that was 3 or 4 s late, and answered an agent's hello at once. To trust the calendar then would shift the ticks of a host whose calendar is really ahead.
So the agent waits up to 15 s for the clock to catch up with a ring's calendar, if that ring's ticks would not fit otherwise.

## The length

Each change of length used to throw away all rows in the leaves. So the root put changes off while a host was silent or leaving, and a recorder whose ticks
had doubled meanwhile got a `ring_full` gap.

| Option | Verdict |
|---|---|
| Rows carry their own level, and a block's level is chosen when it closes | Not built. Credits, progress, flushes and ends all count the trace's steps, whose numbers would then be unknown until the block closes |
| **The level stays in the schedule, as the longest that a recorder has cut or else the root's floor. Leaves add up their rows when it grows** | Chosen |

The ends of longer ticks are ends of shorter ones, so the sums are exact. The root now follows at once, whoever is silent. Rows that were on their way at the change
are sent again, which is one beat's at most. The budget still asks for longer ticks through the floor, since a block cannot be wider than half a ring.
