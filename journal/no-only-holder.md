# One host is never the only holder of rows that were sent

## The problem

With 1,024 ranks on 8 hosts and a step a second, losing the last host cost all 50 unsaved steps, and losing any other cost none. That host ran the leaf of its own tile, so its rings and
the rows that it had sent went together. Stores and aggregators also lay on neighbouring hosts, which tend to share a rack.

The obvious rule is to keep a leaf off its tile's hosts. It does not mend this case: 1,024 ranks are one tile, which covers every host. So does each tile of a run whose ranks are dealt round the hosts.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Split the only tile in two, each coded on the other's hosts | Smaller tiles take more bytes, and it fails when ranks are dealt round the hosts |
| Close blocks sooner when a leaf is exposed | It costs bytes in every small run, and still loses seconds |
| The leaf forwards its own host's messages to another aggregator | It needs its own acknowledgements, and repair after a lost message, since messages refer to earlier ones |
| The root displaces leaves from their tiles' hosts | Chosen wherever an aggregator is clear of the tile. It costs nothing, and holds after failovers and moves |
| The agent opens a second stream, to the tile's heir | Chosen for the rest. The credit protocol repairs it like any stream, and the heir's copy is a leaf's own buffer. One host's rows cross the network once more for each exposed tile |

The root learns which ranks lie beside each aggregator from the assignment. Learning it from the agents' rows would have cost every small run two needless changes of plan.

## Wrong guesses

A scenario loses each of six hosts in turn, in seven layouts. It found two mistakes, and each lost the whole block.

- **The heir of a run's only tile was taken to be the next root.** With four aggregators another one won the election. The new root now displaces the tile to the heir.
- **Displacement was worked out anew for each plan.** When the lost host also had the tile's usual aggregator, the tile was no longer exposed, and moved away from the leaf that had the lost rows. A displaced tile now stays while its owner is present.

For the same reason, no aggregator gets its nodes back while a leaf has unsaved rows of a silent host.

## Result

The first case now saves 49 of 50 steps, on real processes. The second stream's cost to the application on its host was not measured.
A lost host together with the leaf or heir that has its rows still takes the block. Tiles are kept from hosts, not from racks, which Laggard does not know.
