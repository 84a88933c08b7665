# A slow node is treated like a dead one

**Problem.** Losing an aggregator's host cost no step, but slowing it down did. A root that lost 20% of its packets stayed the root in 9 runs of 18, and
225 to 2,094 of 5,200 steps were lost. A leaf on 10 Mbit/s kept its tile beside an idle aggregator until the rings overflowed. Both answered their
heartbeats, and nothing else was asked of them. `status` blamed ranks for it, as it also did in healthy runs.

## Telling who is slow

That a run is behind says nothing of why. The cause may be one aggregator's link, all of them, an agent's link, or the stores.

| Option | Verdict |
|---|---|
| Move the tile that is late, and move it back if that does not help | Not built. It moves tiles when all are equally slow, or when an agent is, and each move has rows sent again over a full link |
| Go by the delay of heartbeats | Not built. They have their own connection, and a thin link still carries them in time |
| Go by the kernel's count of retransmissions | Not built. It sees no thin link, says nothing of an idle aggregator, and lies outside the simulation |
| The root times a transfer to each aggregator | Not built. With two aggregators it cannot tell which end is slow |
| Each times a transfer to the stores | Not enough. On equal links the idle one is always faster, since the other's link is full of rows |
| **The same, but the rows that arrive meanwhile count too** | Chosen. Busy and idle aggregators then measure the same thing, which is what the link carries |

[The protocol](../docs/spec/tree-protocol.md#slow-links) has the rules. They do not flap because going and coming back are both measured, against
rates that are a factor of two apart, and going also needs the run to be behind.

| 256 ranks, 100 regions, 40 steps a second, real processes | Measured | Result |
|---|---|---|
| The root's link is cut to 10 Mbit/s | 1.1 MB/s against 120 | It hands over about 14 s later. No gap |
| The root's host loses 20% of its packets | 2.1 MB/s against 66 | It hands over about 15 s later. No gap |
| All spare hosts have 14 Mbit/s | Both are short | Nothing moves, and `status` names both and no rank |

## What went wrong on the way

- **Stale news looked like good news.** The first version was behind only if a recorded block was unsaved, or ranks were silent. Through a
  full link, reports keep coming but grow older, so the ranks seemed merely slow. The age of the news now counts.
- **So did stale replies.** In one seed of 300, an aggregator on 488 bytes a second answered every heartbeat, each a little later, and its measurement
  never arrived. It now says at once that it has heard the question, and replies that stay old count as a rate of zero. Seed 67204014, one of
  10,000, showed that they can also grow old after that.
- **The need was taken from the root's time of a step,** which is measured over one block, and read 4 or 8 MB/s for the same rows. A new root
  had none yet. It now has its own count over 5 s.
- **Equal links are not measured as equal if they lose packets.** In one seed of some thousands, two links that each lost 20% took 24 and 64 kB/s, and a tile
  moved for nothing. One measurement now has to show a factor of eight, or else two in a row a factor of two.
- **The need counted 32 bytes beside each row,** which really come with each message. Of small rows that made five times their rate, and a link that was
  enough did not pass for it.
- **The simulated agents accused sound leaves,** since its links did not show that bytes were moving, as a socket does. That was the simulation's fault.

## Blaming ranks

`status` named every rank whose row of the fastest rank's last step had not come. Hosts report on the beat, so that was true of some rank in 12 of 22
looks at a healthy run. A rank is now named only if it is silent, or has itself not ended a step that another ended 3.5 s ago.

## Cost, and what is left

A run that keeps pace sends two more numbers in each report of progress. One that is behind, for whatever reason, exchanges about three seconds' worth
of its rows with the stores each minute. No rule was deleted: the others for aggregators at the ends of broken links cover cuts between two
hosts, which a link to the stores does not show.

A processor that is too slow is not looked for, and neither is a thin path between two particular hosts. With long-lived stores of release 1.4, or
on a single host, no link can be measured.

## When every link is full

`failover/equally_slow_aggregators_trade_tiles` once found its run without a root, after 45 s on equally thin links. It then passed 32 times in a row. Asking for
`status` twice a second showed the cause in one run of five. The root's link dropped about 27% of its packets. The echoes that measure a link share their connections
with the root's log, and doubled until they had filled it. TCP then left two stores silent for over 2.5 s, and the root stepped down. `status` waited only 3 s for the next.

Now an echo that took 0.5 s grows no further, and an aggregator that finds its link full waits 5 s for others. `status` waits longer, too. With a timeout of 8 s, five such runs kept their root through 420 calls.
But the kernel gives up on a connection sooner than that, and it slows the election when a root has really died.

Unit tests of the gauge cover this, beside the script. One case is left: in the simulation, if all links are too slow and also lose 3% of their packets, an aggregator can still be taken for failed.
[A patch](../experiments/full-links-that-lose) has that test.
