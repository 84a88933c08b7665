# Checking resting roles and nameless launches from outside

The root now rests between blocks and no longer renews its lease, stores stop gossiping once they agree, leaves work a block
ahead, and the rows of a tile that has moved are squeezed. `run` refuses launches that it cannot tell apart. This check was
written apart from those changes, from their source and the manual's promises.

## What was missing

| Change | What it could break | Why `make faults` would not see it |
|---|---|---|
| Resting, and a lease without an end | Saving resumes. `close` ends a killed run, and never a live one | Most scenarios close a block every 0.4 s, which leaves no time to rest |
| Gossip that ceases | The third copy. A root learns of replaced stores | A root or a reader was nearly always talking to the stores |
| Working ahead | Values, lists and sums, if a guess outlives a move | Only processes that wait for room get ahead, and no scenario had any |
| Refusing mixed launches | No trace mixes two launches, and none is refused without need | The simulation's hosts have no real rings, and never free them |

So the probes began their faults during a hang or between slow blocks, replaced two or three stores while the root was silent,
and ran today's roles on release 1.0's stores while those were upgraded. Others stalled the stores under processes that wait
for room, and then moved a tile. A build with three extra log lines showed that they reached the new code: up to 90 rests,
1,090 guesses and 183 squeezed messages in one run. Rows cannot change kind after a guess, since only handles wait for room,
and they keep their steps.

Scripts of three to six launches of one size ran in turn or side by side, on changing hosts, amid kills, pauses and cuts.
Each value named its launch, rank and step.

## What it found

One thing broke. After a supervisor was killed, `run` refused launches that had run strictly one after another, so the
one in progress got no trace. The rings of finished launches had been freed. The new supervisor could not read when
they were opened, and took that for now. Such a ring now gives no evidence of life, and
`test_a_new_supervisor_does_not_take_a_finished_launch_for_one_that_is_starting` holds it to that.

With that mended, a pass with fresh seeds held on a machine with a load of 30 to 80 for 32 cores: 39 cluster runs, 60 scripts,
67 replays, and 43 older scenarios of `run`. So did `full_cut`, where saving resumed within 2.6 s of cutting off an aggregator or a store. 38 traces of
release 1.0, and their stores' folders, export the same values as in that release.

No trace ever mixed two launches. But once nameless launches are confused, the doubt can spread to the short ones after them.
One script without any fault lost all six of its traces, and said so.

The probes of rest are now [three scenarios](../tests/faults/scenarios/rest.py).

## Where the check was wrong

- It reported steps saved while two stores were out. Its own estimate of the step in progress was capped below the run's end.
- It wanted one refusal for each lost launch, but six mixed launches can be sorted into five. It also stumbled over a
  trace of the leftover ranks, which is one marked gap.

## Tests that were changed

| Test | Verdict |
|---|---|
| `Failover.IsNoSlowerAfterManyOthers` | It had come to allow 2.9 s for 2 s, since a resting root took up to 2.4 s to notice a pause. It is restored, and the root rests half as long |
| `bench/planted_stalls.py` plants on a quarter of the ranks at most | Weaker than the manual, which excuses only three quarters. LAMMPS has 289 of 290 listed with that limit, and 291 of 314 without. Four other workloads did not change on the seeds tried |
| LAMMPS's busiest rank | An easier workload: that rank has nearly all atoms, in a run six times as long. Its checks of names are stricter |
| `WorkProfileTest` | Its expected times follow the shorter sampling. The required accuracy is the same |
| `LoadThatMovesIsToldAsThat…` | Another workload, with stricter checks. The old form still passes |
| The simulation's stand-in for copying a trace | It still requires the end on two disks, and a new test shows the fallback that it imitates |
| A storm waits until an emptied store has made its folder | It no longer tries a first start on a full disk, which is refused and loses nothing |

The others follow a new name or interface, or are stricter.
