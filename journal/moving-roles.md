# Roles that move restart nobody

**Problem.** [An independent check](fault-check-of-identities-and-beats.md) timed every block while hosts were lost under `laggard run`. The
failover took 2 to 4 s, but some 9 s later the lost roles moved, and saving paused again: for 5.6 to 6.2 s, and for 15.5 s after an
earlier loss. The promise is 5 s. Peers were flags, so each move restarted every aggregator and agent. The same storm had collapsed 300
hosts that were packed on three cores.

## Where the addresses go

| Option | Verdict |
|---|---|
| Move all of a host's roles at once, and tell the new root who is lost | Not built. It shortens the pause, but 1,000 agents still restart and resend |
| A file that roles read again on a signal | Not built. The simulation would not run that code, and an agent could hear of a leaf's new nodes before its new address |
| Each role keeps a connection to its supervisor | Not built, for the second reason, and one more connection for every role |
| The moves travel in the plan | Chosen |

Every message of the tree already carries a plan, and the watchers already ask the root with one. The plan gained a list that merges by
generation. It costs about 25 bytes a message for each place that has moved, and nothing until one does. `status` and the viewer
follow moves for the same price. Only an agent that missed the moves of all aggregators is beyond its reach, and that one asks its supervisor.

## Two more causes

**All aggregators gathered on the last spare host**, because spare hosts come first. Losing that one left nobody to fail over to, which
was the 15.5 s. A host now gets three quarters at most. The rest can hold all tiles, at eight each before the loss and 32 after.

**An agent asked the aggregators in turn, four a second.** With 15 on a lost spare host and one standing by, it needed up to 4 s to find
that one. The new root had by then stepped down, since it heard nobody. The simulation gave 7.1 s. When a hello goes unanswered, an agent now also
asks the next aggregator on another host, and the same seeds give 3.3 s. Our first test missed this: we had asked for 17 aggregators, which
do not fit on one host and were spread.

## What it gains

The longest time from a block's last row until it is saved, through the failover and the moves that follow.

| | Before | After |
|---|---|---|
| The check's probe, with the seed that failed and two fresh ones: 17 hosts lost, paused or cut off, 1,077 blocks, to a reader | Up to 15.5 s | 2.3, 3.0 and 2.7 s |
| `job_loses_a_host_in_silence` and `job_loses_two_hosts_in_silence`, to a reader | | 2.2 and 3.4 s |
| Simulated, 600 seeds of one to five spare hosts lost in turn, half of them in runs that rest | | 4.3 s |
| 40 machines of one core, 5,120 ranks. The root, a store and four agents are killed as a block closes | | 0.9 s, twice |
| The same. Two aggregators, once with the root among them, and a store are stopped, and replaced | | 2.9 and 2.8 s |
| Simulated, 1,000 hosts. The root, a store and a tenth of the leaves stop | | 3.3 s |
| The same, if a first packet to a peer is up to 1 s late, or up to 3 s | | 5.6 s; 16.7 s |

None had a gap. The last row is over the promise: a new root must open a connection to each aggregator, and gives up on those that take 1.75 s.

## The supervisors' beat

It was 4 s on the wall clock, so it added moments at which some host was interrupted. It is now a multiple of the agents' beat on the
run's clock: 3.84 s, and 10.24 s from 64 ranks up. A supervisor only follows that clock. If it took the later of two readings, as the roles do, a
spare host with a fast clock would draw the supervisors away from the agents.

With a barrier every 200 ms, the supervisors' modelled cost was 0.11% on 256 machines. It is 0.03% on 40, and we did not measure the two
changes apart. The price is that a silent role is replaced up to 6 s later. Losses of stores' hosts must then be about 25 s apart, not 15.

The longer beat exposed two faults, both in the simulation. A store's host counted as silent from its last report, so after a beat of over
10 s all three missed each other. Silence now counts from an unanswered question, as for the roles. And a host that had a stray SIGTERM slept
through the 5 s after which it should have asked whether the job had one too.

## What grows with the hosts

`simulation_test --gtest_filter='*BusyHostsFigures*' --gtest_also_run_disabled_tests` has a rank on every host, and eight hosts to a leaf. These
are the messages that the busiest process of each kind takes in a second, and the microseconds of its protocol code, over two blocks. They are
from one run on a busy machine, at 4a1ddb3. An agent does the same work at each size, so its column shows how much colder the caches are.

| Hosts | Agent | Aggregator | Store | Supervisor | Coordinator |
|---|---|---|---|---|---|
| 100 | 0.7; 3 | 23; 94 | 4.6; 12 | 2.3; 9 | 1.0; 5 |
| 1,000 | 0.7; 8 | 18; 168 | 4.4; 45 | 2.3; 16 | 1.0; 9 |
| 10,000 | 0.7; 66 | 24; 472 | 4.3; 229 | 2.3; 53 | 1.0; 38 |

At the start the watchers asked every aggregator until there was a root, which was 34 messages a second at 10,000 hosts. They now ask eight more
each time, and take 3.3. Three things still grow.

- **The coordinator's start.** It takes a few messages from each host and sends each the whole assignment, whose size is an eighth of the hosts. That is
  quadratic: 6 ms, 34 ms and 3.8 s of a core, once. Passing the first assignment down the supervisors' tree makes it linear, and [has since been built](first-assignment.md).
- **A new root's first heartbeats** go to every aggregator.
- **Each move sends the whole assignment to every host.** For one host that is 60 kB at 10,000, but one simulating process pays for all of them. This is why
  losing a tenth of 10,000 hosts does not finish there: it took 7 GB, mostly copying places. The earlier run of that size also told every
  machine of every process's end, and looked through all ranks for each host. Those two were the simulation's own.
