# A control plane that does not grow with the hosts

**Problem.** Every host said hello to the coordinator and reported to the three stores' hosts, once a second in a job of 250. With
256 machines that took 15 ms a second from a rank's core on each of four hosts, against 1.6 with five. It was the single root again.
Those four also asked every aggregator for its status, and five processes on a host polled twice a second.

| Option | Verdict |
|---|---|
| Longer intervals in larger jobs | The old way. The load still grows, or else failures are noticed ever later |
| Silence while all is well, and news pushed by the watchers | Not built: a new watcher knows no host, and a list of all hosts for each is 2 GB at 10,000 |
| Carry it in the agents' messages | Not built: supervisors matter most when there is no root, and spare hosts have no agent |
| A tree of supervisors, with four children to a parent | Chosen |

The tree cost little code, because assignments already merged in any order. What goes up is four bits that are joined by "or". A
parent's name is later than its child's, so no two coordinators can make a cycle. A host goes past a parent that is silent or holds a
store, so there is always a host within the watchers' reach that can take a place.

The coordinator needed the hellos to know who lives. It now asks, and only at a launch's start, at the application's end and while
ranks are silent. The watchers ask only the root, which names the aggregators that it misses. `run` and the hosts' guards sleep until a signal.
Idle links sent a keep-alive every 5 s, which would have left the coordinator's kernel hearing from all, so theirs is now an hour.

## What it gains

Milliseconds of a core in each second, while all is calm. The 100 hosts are namespaces on two cores of a busy machine
(`bench/many_hosts.py`, one run of 24 s each). The 256 are virtual machines with 128 ranks each. We did not measure the tree, the
beat and the sleeping apart.

| | 100 hosts, before | After | 256 machines, before | After |
|---|---|---|---|---|
| Coordinator | 7.9 | 0.32 | 15 | 0.65 |
| Busiest supervisor | 6.4 | 0.46 | 14 | 0.97 |
| Median supervisor | 0.72 | 0.07 | 0.4 | 0.14 |

On the 256 machines the supervisors' modelled cost is 0.11% with a barrier every 200 ms, and the coordinator's 0.07%.

In the simulation (`tests/sim/many_hosts_test.cc`), the busiest of them gets 3.5 messages a second with 100, 300, 1,000 and 10,000 hosts.
Its protocol code takes 24 and 27 µs a second at the first two sizes. At the larger two we have no sound time, and with 10,000 the
test's faults and ending did not finish within five minutes.

## What we found on the way

- **A new root misses no rank.** It was told to end the run as soon as it said so, and then gave up a host that was only cut off. One
  simulated job in about 10,000 showed it. The same root must now have heard all ranks for 4 s.
- **Every move restarts every agent**, at about 25 ms each. With 300 or 1,000 hosts packed on three cores, the start alone kept roles
  silent for 10 s. They were replaced, each replacement restarted all agents, and the job never recovered. Machines of their own each
  pay only their 25 ms, but agents that learnt of moves from the plan would be better. They [now do](moving-roles.md).

## What still grew

[Moving roles](moving-roles.md) has later figures.

At a launch's start and end, the coordinator exchanges a few messages with each host, and the first holds the whole assignment: about
4 MB in all for 1,000 hosts and 400 MB for 10,000. It keeps a connection to each. While there is no root, the watchers ask every aggregator.
A failure is noticed up to 4 s late, where it was 3 s, and a host that has lost all its processes is revived after about 10 s, not 8.
