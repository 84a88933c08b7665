# A saved record never changes

**Problem.** One seed in 10,000 [replaced a saved record](bugs/sound_store_yields_to_its_own_fork.md), though only one disk was ever
lost. A sound store had set its own log aside, and so became the second lost disk. Two smaller faults had the same effect of one
event taking two stores: a job gave [two spare hosts](bugs/idle_nodes_given_back_stop_saving.md) back together, and two stores could
run in one folder where `flock` is local to a host.

## When a store may set its log aside

After two lost disks, new records take the places of lost ones. The first vote sets `forked_after`. A starting store that had more
records than that, and had not heard of the fork, took itself for a lost disk that has come back. But a sound store fits that too.

| Option | Verdict |
|---|---|
| The leader tells of the fork with each record | This was the plan, and it is not enough. A store can commit the record on a reader's word or by copying it. A store can also note the fork with a vote that is never chosen, while a later leader goes on with the other two and never hears of it. Leaders of release 1.4 would tell nothing |
| The fork is part of each commit mark | It reaches every store that commits. But a mark is worked out again from the log when a state is lost, and only the first of two forks would count |
| A store looks up the first record after the fork in its own log | That record may be an old vote which a new leader has saved again, so that the logs part one record later |
| **The logs themselves are compared** | Chosen. It needs no word of a fork at all, so it also covers a second loss, and one that nobody noticed |

The first three were only reasoned through. A store now sets its log aside on one of two proofs, which `src/store/fork.h` states.
The store with the longer log looks up the other's last record. Damage proves nothing: it has to find a sound header of another record.

**What the model and the tests found.** The model got two worlds: a false alarm with two restarts, and a lost disk that comes back at
any moment. With the old rule the first loses a saved record. The second showed three more holes, which were there before.

- If the disk came back while the first new record was on its way, nobody knew of a fork yet, and the logs differed for good. The
  store now waits until a peer has taken its records, or both have gone on.
- If its records came back under a live leader, that leader appended for ever to a mark that no store had. It now begins a new term.
- **A wrong guess.** The first version compared logs only with a peer that knew of the fork. The model found a peer that had the new
  record by copying, and no word yet.

With two roots the false alarm has 21 million states, and passed once in 200 s. The suite runs it with one.

**What is left.** The records of a returning disk are no decision of a quorum. If it comes back while a second store restarts, between the
vote for the first new record and its commit, or reaches a store that was cut off all through the loss, two logs can still differ. That takes two
lost disks and two further faults. The run is marked as perhaps lacking windows, and no log is deleted.

**Cost.** A start reads one header for each run in which two stores are not level. Only logs that really differ are walked.

## Where a job's own stores go

All spare hosts together now get one store, at the start and when a store is replaced. So two stores run beside ranks, where each took
under 2 ns for each value. In return, two particular hosts with ranks now take saving along if they go together, as they always did in
a job without spare hosts.

Two things still come first, since they guard what is already saved: three different hosts, and three different racks. So with a single
busy host, or with all busy hosts in one rack and spare ones in two others, two spare hosts have a store.

## One store in a folder

| Option | Verdict |
|---|---|
| Always write the host's name into the folder | A container on its own disk has another name after each crash, and would never start again |
| Read the mount's options | Each file system spells it differently, and some have only local locks without saying so |
| The holder renews a lease | A paused store would look dead |
| **Write the name unless the file system is one that only one host can mount** | Chosen. An unknown file system counts as shared |

It costs one step by hand: after a crash, a store on a shared file system moves to another host only once `lock-host` is removed.

## Deleted

`is_past_fork` as a reason to set a log aside, and the counting of peers' words in which a merged peer spoke for two.
