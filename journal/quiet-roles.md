# Roles that sleep

**Problem.** Between blocks, 32,768 ranks on 1,024 hosts cost aggregators and stores 0.24 of a core, and an aggregator
woke 186 times a second. Without spare cores, each wake-up stops a rank, and with it all that wait for that rank.

| Between blocks | Cores | Wake-ups a second of an aggregator | Of a store |
|---|---|---|---|
| Before | 0.24 | 186 | 25 |
| After | 0.06, and 0.09 in later runs on a busy machine | 5 to 7 | 5 |

**Wrong guess.** [An earlier profile](scaling.md#hosts-cost-more-than-ranks) blamed the replies. Much of the time was our
own: a leaf looked at all its 1,024 ranks for every message, and built each rank's whereabouts on the heap four times a
second and for each step.

## Timers

| Option | Verdict |
|---|---|
| Each part sets timers of its own | Not built: it rewrites every state machine, and a forgotten timer is a hang |
| Ticks stay, and a node says until when it needs none | Chosen |

A node that is unsure says "at once", and behaves as before. So only the calm state needed thought, and outages, elections
and recoveries still poll. The simulation skips the same ticks.

## Messages

- **Agents hold rows for 1.4 s,** unless they complete a block, fill a message, or follow a message without rows. Longer
  would save more, but `status` promises whereabouts that are two seconds old at most. Asking the hosts only when someone
  looks would lift that, at the price of a slow `status` and no last list from a run that is killed.
- **All agents send at the same moments** of the run's clock, so that a leaf wakes once for all of them.
- **Progress climbs as a wave** after each heartbeat: a parent reports when all its children have. Timers of their own
  would add half a second of age at each level. Only a block's end, a flush and the run's end go up at once.
- **Every message of rows still gets its reply.** Sending is a quarter of what is left, 0.014 of a core. Without replies an
  agent would not notice a paused leaf, so it would need a second aggregator to watch for it.
- **For each block,** a store answers an ask that starts a write once and not twice, onlookers hear nothing, and a run's
  only tile stays with the root.

## The last six wake-ups

| Each second | Why | Now |
|---|---|---|
| Every role, once | Asio's timed wait never sleeps for more than a second. Only `strace` showed it | A timer, and a wait with no limit |
| Stores, twice | The root renewed its lease | The lease has no end until a candidate calls. The store then asks the root for a word |
| Stores, 1.5 times | Gossip | Only while they differ, and once a minute |
| Aggregators, twice, and the root for their replies | Heartbeats | Two for each round of rows, until a block is near |

With 4,096 ranks at a step a second and nobody asking, over 30 s between blocks:

| | A store | An aggregator | The root | All six, ms a second |
|---|---|---|---|---|
| Before | 3.2 to 3.5 | 2.8 and 3.7 | 4.9 | 4.0 |
| One heartbeat for each round of rows | 0.2, to scrub | 1.4 and 1.5 | 3.0 | 1.2 |
| Two, as now | 0.2 | 2.1 and 3.0 | 3.9 | 2.1 |

With one heartbeat, a pause far from a block took up to 2.4 s to notice. No block waited for that, but it failed a test that allows 2 s,
and the test was at first loosened to fit. We put the test back, and gave up a third of the gain to keep its limit.

Having no lease at all between blocks would be simpler. We did not build it: two aggregators that cannot hear each other would
depose each other for ever. Nor did we drop the last heartbeat, since its wave is what keeps `status` fresh.

**Wrong guess.** We expected most of the gain under `laggard run` too. There, the supervisors' questions and the agent cost more than
all of this, and a small block's threads woke each other more often than the idle roles woke. Up to 128 ranks are now coded without threads.

**What the heartbeats had been doing besides.**

- A deaf root had stepped down for not hearing the stores. It now asks them whenever an aggregator is silent, and tells the others when it resigns.
- A replaced store had learnt so from the answers to its own gossip, and now served on. Its peers tell it.
- Stores that were restarted in turn knew no leader, so `close` could have ended a live run. A broken connection now renews the lease.
- The lease ended just as the second group of candidates began, and on a busy machine two won in turn. That took 8.5 s at 100 Mbit/s, since the
  winner counted the loser as failed. The first candidate now calls sooner, and a loser keeps its tiles.
- Release 1.0's candidates never call, so the lease of its leaders still runs out by itself.

## The price

While no block is near, a pause takes up to 1.7 s to notice. Otherwise heartbeats come every 0.5 s and not 0.25, so a peer may be only 1 s late and not 1.25 before
[the timeout](load-or-failure.md) has grown. A block that is closed early, as on SIGTERM, can be 2 s later. For a hang, agents say how long
they held the last rows, so that the 6 s count from the last step.
