# A removal is a note in the place of a run's state

**Problem.** To remove a run, an operator had to stop all three stores and delete its files, and any restored backup brought it back. Stores take 10,000 runs, so
every long-lived set would have needed that. An earlier `remove` was kept aside, and a trial found two faults in it. Beside a store of 1.4.1 it succeeded, and that store went on serving
the run. If the others then went back to that release, the run returned to all three, and upgraded once more they could not start.

## How the stores agree

| Option | Verdict |
|---|---|
| A last record of the run's log | An ended log takes no record, the log is what must go, and it needs a root |
| A log of rulings for the whole cluster, as the earlier design had | It also orders keys and quotas, which were dropped. It needs an election, and each start must read it before any run |
| **A note in the run's own state, which nothing takes back** | Chosen. The order of such notes does not matter. Recovery, gossip and quorums carry a run's state already, so the stores have no new message |

The note is written in place, so it fits on a full disk, which is when it is wanted most. So `remove` does not ask whether the disks can write.

## Whether the name is free again

| Option | Verdict |
|---|---|
| Free, with a note for each origin | The root of a run that is removed by force finds no log, and begins another under that name. A reader who asks for the old run gets a new one, and is never told |
| **Taken for good** | Chosen. Names are unique by default, and a chosen one can have a number |

No note can ever go, since a backup may be of any age. Each takes 8 kB, and a line in the list that stores exchange at a start. The limit of 100,000 keeps that list near 6 MB.

## Earlier releases

Three things stand in the way of the old fault. `remove` refuses unless all three stores say that they can. The note's file has a layout version that 1.4.1 refuses.
And the note promises the last epoch. That was meant only to fence roots, but 1.4.1 already sets a log aside if both peers have just a promise for its name. So even that
release, on a backup from before, stops serving the run. The first plan was to shun such a peer, which would have kept a restarted store from recovering.

## What is left

A reader takes an ended run from one store if no second answers for 4 s, even from one that is recovering. That keeps runs readable while two stores are down, and it lets a
lone restored store show a removed run. To forbid it would cost every ended run that reader. Any answer of a store with the note prevents it, and the reader passes the note on.

## How it is checked

The model has two more worlds, of 1.1 and 0.9 million states. It fails if a removal is told with one store, if a starting store does not take it from its peers, or if a store
still answers for the run. `Removal.*` in the simulation has 150 storms of crashes, torn writes, cuts and old disks. `upgrades/removed_run_returns` runs release 1.4.1 itself.
