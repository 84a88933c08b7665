# A control plane for 12,288 hosts

**Problem.** In a simulation of 10,000 hosts the coordinator had 10,022 peers. Cutting off 64 hosts sent 6.9 GB, because each move sent the whole
assignment to every host, and losing a tenth of the hosts never finished. That job had 626 aggregators on consecutive hosts, of which 64 moved. The target has 97 that are
spread out, so a part of the gain below is the job's shape. We did not run the old code in the new shape.

## The coordinator

Only the last option was built, so the others have no figures.

| Option | Verdict |
|---|---|
| Relays that pass hellos on in batches | Only the connections stop growing. The coordinator still keeps and scans every hello |
| Coordinators below the coordinator, each sorting its own hosts into launches | When one dies, its hosts' rings are counted again, and a launch with too many rings is refused |
| The coordinator sends rules, and hosts sort themselves | It replaces all the logic that tells launches apart, and leans on the hosts' clocks |
| Hosts find a parent through the shared folder | It would save even the first message, but hosts need not share a disk |
| Fixed seats in crews, and a foreman that only adds up | Chosen |

A seat makes a host one bit, so the coordinator can own the launches without a record of each host's rings, and a foreman needs no memory. Small jobs are crews of one, so every test runs this code.

## Moves

| Option | Verdict |
|---|---|
| Send each change to all hosts | Not built. A store's replacement still does that, and costs 18 MB at 12,288 hosts |
| Aggregators' hosts report to the watchers | Not built: the watchers' connections would grow with the aggregators |
| A report lists the aggregators below its sender, and only their moves come down | Chosen. A paused root's move was told 25 times, where it was once for each host |

A host that lost its parent used to report to the stores' hosts, so losing a tenth of the hosts gave those a tenth of the rest as children. It now goes to its nearest living ancestor.

## Figures

These are one seed of the simulation, with 12,288 hosts of eight ranks and a block every 6.4 s. *Launching* is all that supervisors, foremen and the coordinator say.
*All control* adds the tree's plans, hellos, heartbeats and credits. The runs had the [three changes to the tree](#three-changes-to-the-tree).

| Phase | Seconds | Launching, MB | All control, MB | Messages to the coordinator | Saving resumed after |
|---|---|---|---|---|---|
| Start | 4.2 | 129 | 135 | 13,891 | |
| First blocks, no fault | 20 | 3.3 | 28 | 127 | |
| Root killed | 21 | 3.3 | 29 | 14 | 2.3 s |
| Root paused | 25 | 3.4 | 57 | 215 | 2.3 s |
| Leaf paused | 26 | 5.0 | 62 | 94 | 2.6 s |
| Store paused | 26 | 21 | 80 | 660 | 1.7 s |
| Inner node paused | 26 | 4.8 | 82 | 103 | 2.8 s |
| The root's rack cut off for 60 s | 72 | 32 | 177 | 1,666 | All waiting blocks were saved 8.6 s after the healing |
| A tenth of the hosts lost, until every place is filled | 24 | 33 | 164 | 3,098 | |
| End | 2 | 23 | 23 | 506 | |

The coordinator is left with 161 connections, and 175 after the loss of a tenth. The run with the cut rack ended with every step right. The other two were not played to their ends at this size.
On 1,024 hosts all three were, and a killed agent, foreman, store or coordinator each held a block up for 0.7 s.

The target for a cut rack is 50 MB. Launching meets it, and all control does not: that is 177 MB, of which about 100 would flow without any fault. Most of it is
the plan, which each agent gets from several aggregators whenever it changes.

## Wrong guesses

- **A foreman joined ring folders that began within 1.5 s.** Short launches in quick succession were then mixed and refused, in at least 3 seeds of 40. They must also have been alive together.
- **The coordinator no longer heard of a host's SIGTERM.** No simulated test noticed, and two scripts with a real Slurm did. A simulated one does now.
- **Hellos listed 19 whole addresses.** As ports, they shrank from 286 bytes to 107.

## What still grows

Each host arrives at the coordinator once, which costs a handshake, and the coordinator keeps its name and seat. Every host has the first aggregators' addresses, one for each 1,024 ranks.
The tree's plan lists every move on every message. Crews and their number grow as the root of the hosts. Racks spread the roles, but a tile's leaf may still lie in that tile's rack.

## Three changes to the tree

| Change | Why |
|---|---|
| Hosts that end together take turns to seal | When 48 hosts ended during a cut, each sent all its unsaved rows to the stores, 56 kB a rank. That would be 5.5 GB for each store at the target. With turns, 500 machines sealed 10 segments |
| A tile's stand-in stays the same when several aggregators fail | With three roles paused on 48 namespaces whose links open slowly, saving resumed after 16 s, and with this after 1.6 s. Each is one run on a busy machine |
| A credit omits a plan that its agent has just sent | 92 bytes became 39 |

## Not in the product yet

These are written, but have not been through the whole of the tests.

| Change | Why |
|---|---|
| Stores that share a host move apart again, and a stranded host writes the trace | After a cut in a job of three hosts, one loss stopped all saving |
| The large job as a test | It takes 127 s of a core at 1,024 hosts |
