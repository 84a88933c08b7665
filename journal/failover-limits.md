# How much a survivor may take over

**Problem.** The first paced run of 1,048,576 ranks (64 aggregators on one busy 32-core machine)
spent its first 26 s in a storm. While a million rings were being faulted in, 48 aggregators missed
the 1.5 s heartbeat. The other 16 took 64 tiles each and stalled in turn. Then the root alone held
1,024 tiles, froze while it set them up, and was replaced by another that did the same: 12 elections
in all. When aggregators came back, each one caused a new plan, 14 of them in 0.4 s. Survivors
reached 1.3 GB.

No window was lost, because the rings held everything. But the failure detector fed the overload
that it was detecting.

| Option | Result |
|---|---|
| A longer timeout | Hides it at this size, and breaks the 5 s failover for everyone |
| An adaptive timeout | Slower failover under load, and memory is still unbounded |
| Move tiles only while the survivors can hold them | Chosen |

Tiles move only if that leaves each survivor with at most 32 of them (25 MB each at most), or twice
its usual load where that was above 16. Past the limit they stay where they are, and rows wait in
the rings, which is the state that the system is built to survive. Aggregators also return together:
at most once in 1.5 s, and only between blocks.

**Price.** With 1,024 tiles and 129 aggregators, saving stops if more than three quarters of them
fail. At the base size one survivor can still carry the run.

**Wrong guess.** "More failover is safer." The simulation could not have found this: its nodes are
never slow because they have too much to do.

## Partial cuts and lost hosts

The independent fault check, written from the manual alone, found four liveness faults that the
simulation had not. None gave a wrong value.

| Found | Cause | Now |
|---|---|---|
| One aggregator cut from two peers, but not from the root, stopped saving for good | Only one suspect could be benched at a time, in case the accuser was at fault, and the same healthy parent was chosen again and again | Both ends of a broken link are benched, as many as the limit above allows |
| The root and two of three others failing together took 5.3 to 6.2 s | Agents found the new root only by polling, so it took itself for isolated and stepped down | An aggregator pushes each new plan to every agent that has asked it lately: 3.0 s |
| Two candidates elected in one millisecond were both deposed, costing 1.5 s more | The later one had fenced the earlier, then heard its heartbeat and withdrew | A running campaign gets 0.5 s to finish |
| A run that lost a host never ended | Nobody was left to say that those processes had died | It ends once all others have, and the deadline has passed |

Those faults then took 5 to 6 s to get over, and several broken links up to 31 s. The time was all in graces: nobody was accused in an agent's
first 8 s, for 5 s after a move, or for 8 s on a new connection. They are for crowded links and for thousands of connections at once, so the last two now
follow the number of ranks, and the first ends when the leaf has answered. With 100 ranks, one partial cut takes 3 to 4 s, and up to three at once 4 to 9 s,
since each move only reveals the next. A large run keeps the full graces.

## Starved machines

With the machine 14 times overloaded, one kill at the base size led to elections every 3 to 5 s for
over 100 s: each new plan started a resend, and the busy aggregators missed their heartbeats. The
limit on tiles bounds the memory of that loop, but does not end it. So the timeout now doubles, up to
12 s, once owners have changed more than four times with nothing saved in between. Four covers one
failure and its healing, so an ordinary failover is no slower: in 3,000 simulated runs the longest
was still 2.8 s.

One aggregator that was paused for two seconds in every three did the same harm on 100 Mbit/s links:
its tiles moved back whenever it answered, nothing was saved for 60 s, and the backlog then came out
as 4-step blocks at two to three times the bytes. Each relapse now doubles the time that an
aggregator must stay before it gets nodes again, and a block's age no longer closes it while a
backlog is still arriving.

## What benching broke

Benching more freely had two side effects, which the same check found.

- Agents that came back from a cut reached one aggregator before the others, and accused the rest.
  After a five-minute outage, three of four healthy aggregators were benched and the fourth grew to
  846 MB. An agent that was itself out of touch now accuses nobody for 8 s.
- A leaf that was cut from the root, but not from its agents, kept them content with a stale plan,
  so saving stopped. A leaf's credit now says when it has lost the root, and its agents then ask
  other aggregators.
