# One application for every simulated scenario

## The problem

Of 602 bugs in release 1.3's round, 144 came from ranks and hosts that end, from salvage, and from the change between
steps and ticks. The simulation passed 100,000 seeds all the while, and reading it showed why. It had two applications.

| | Share of seeds | Ring | Checked |
|---|---|---|---|
| Drawn rows, whole jobs too | 7 in 8 | A fake with only steps | Bounds, lists, causes of gaps, and that freed rows are on two disks |
| Timed calls | 1 in 8 | The real one | That windows add up to lives. In rough runs any gap passed |

Neither lost or gave back a host with ranks. In a timed run all ranks had one fate, and none hung for good. The real
recorder never met the launcher, and nothing checked what agents freed from a real ring.

## Three seeds that showed the way

A patch of 35 lines gave back one host of a timed run. Of 1,000 seeds, one then failed with no other fault, and
nine with one failed store or aggregator. Three of them were unexplained.

| Seed | Symptom | Cause | How we know |
|---|---|---|---|
| 501, 572 | Equal steps turn into ticks | A stopping agent whose ranks had time after their last step waited 2 s for the others' next step to be saved, and then asked for ticks to hold that time. A failover takes about as long | Both pass if the agent never asks |
| 792 | A `ring_full` gap, though no ring is full | The root kept the ticks' length while a stopping agent had unsaved rows. Another ring doubled its ticks meanwhile, and a piece that is too long for its tick was dropped | It passes if the host stays. The cause is from reading the code, and a scenario that is built on it fails in the same way |

Both causes are the same mistake: the schedule of the whole run was bent around one host that held the only copy of
some rows.

## The design

| Option | Verdict |
|---|---|
| Teach the fake ring about ticks and ends | Not built. It would be a second recorder, and the bugs were in the first |
| Only timed programs | Not built. Ticks are checked from the exact lists of the ten slowest, which hold every value only up to ten ranks. The tests of failover and budget need hundreds of ranks, ties, and values of hours |
| One process on the real recorder, which either hands in rows or is timed | Chosen. It is what `replay` and a real program do |

A `Program` is plain data: each rank's host, pace and fate, and whether each host stays. A seed draws one, and a named
test changes the one that was drawn. A `Process` makes the calls and keeps the truth beside them. One checker walks
the trace. It asks a `LifeCheck` what was true in each window, and holds the decoded values, sums and lists against that.
So ticks now get every check that only rows had.

The files without tests grew from 3,888 lines to about 4,700. 600 mixed seeds took 39 s of processor time, or 65 ms each.

Faults that the product could not yet survive went behind switches, so that the simulation could gate the redesign that
was to mend them. Thirteen scenarios were written out for the known bugs, and all thirteen failed before any mending.

## What it found in the redesign

Custody is checked at the moment when a host goes, from the bytes on the disks: each of its ranks must have its end in the committed
log, or be in a synced segment. Checking only the final trace passed 800 seeds with hosts given back, since a leaf nearly always
outlives the loss. The direct check found three of the faults below.

| Found | Seeds | Cause |
|---|---|---|
| Gaps of `clocks_apart` though all calendars agree | 2 in 1,000 rough | A restarted aggregator's stale clock was trusted, and a full ring's late piece got that cause |
| A rank that hangs has zeros in saved ticks | 1 in 800 rough | Its steps had been merged for lack of room, so its open piece counted as lying before the ticks |
| Salvage makes 22 days of a run of 13 s | 2 in 1,600 | Rings that never heard the run's clock were placed by calendars that were far apart |
| A segment "on two stores" has one copy | 2 in 1,000 | A store that had been replaced still answered |
| An agent exits with its segment nowhere | 3 in 3,200 | A pause or a slow disk carried it past its patience. It now waits for the disk |
| An end and its tail are only in a leaf | By reading | The agent inferred that an end was saved from the steps that were settled, which fails if steps were given up. Six seeds led us there, but may all have been false alarms: the check then asked the mask of presence, which omits an end at the trace's last step. It now reads the roll |
| A segment is lost, and the run never ends | 5 in 3,200 | Disks were lost in turn, and a store that is refilled got its logs but not its segments |

Giving hosts back stayed behind a switch, `--give-back`, while one seed in 3,200 never ended. Its segment had [reached only the disk](segments.md#segments-that-only-a-disk-has). The switch is gone now, and 5,000 fresh seeds from 410,000,000 pass.

Two of 3,000 rough seeds failed, and the checker now excuses both. It wanted a dead rank's time up to a `laggard_add`, which reads no clock in a process without ticks.
And it wanted a tail of a rank whose full ring had had no room to end its last step, so that both are in that step's gap. That tail is a real loss, which `lost_tails` should name and does not yet (`--rough --seed 2089`).

Two rules were taken out of the code in turn (`experiments/simulation-mutants`), with `--give-back` on the first 400 seeds.

| Taken out | Seeds that fail | With |
|---|---|---|
| Nothing | 0 | |
| Sealing | 33 | Rows leave with their host |
| The mask of presence | 152 | A rank is present after its end, in 133 of them |

## Wrong guesses

- **That a ring remembers which step was released.** The fake one did, so it forbade reading below that step. A real ring
  knows only bytes. An agent that restarts and hears an old plan reads freed steps, and gets them as dropped. That is harmless,
  since that plan's root can save nothing. The check now goes by what the same agent has released.
- **That a job with a lost host ends by itself.** In 11 of 3,200 seeds the hosts abandoned it. That is their rule: they cannot tell
  a lost host from one that may yet bring its rows, and an end is final.
- **That equal steps never become ticks.** A rank that hangs before its first step looks like a server that marks none.

## Two tests that passed by luck

The first version drew its random numbers in another order, and two tests of failover failed. Release 1.3 fails them too,
on other seeds than those that the tests use. The application now draws as the old one did, so those tests kept their runs.

| Test | Fails in release 1.3 | Cause |
|---|---|---|
| The first candidate becomes the root | 11 of 200 seeds | A root that answered a store after its last heartbeat held its lease past the second group's turn. All were campaigning by then, and whoever asked first won |
| A deaf root, with a deaf aggregator and store, holds up no block for 4 s | 3 of 8 seeds | The deaf root closed a block early, and its successor waited for a whole new one |

Later candidates now count their turn from the moment when they last saw the lease, and 400 of 400 seeds pass. Counting only
what a candidate saw during its campaign still failed 3 of 100, since the lease may end just before that begins. It must
also use the answers to its canvassing.

In the second test we first guessed that a heartbeat which misses the end of a rest was taken for a sign of health. That was
true, but mending it alone left 5 of 12 seeds failing. The rows' numbers showed the real cause. The deaf root took the silence for
a hang and proposed the 51 steps that it had, and its successor finished that vote. Only the old root knew that the block was
closed early, so steps 51 to 63 waited for step 114. A new root now takes a short last block for the sign of an outage.

| Change, each on top of the one before | Failing runs, of 960 in 12 seeds |
|---|---|
| A new root saves the rest of a short block | 7 |
| A heartbeat that misses a rest's end never puts off a campaign | 5 |
| The rest of that block does not wait for a step that only the fastest rank has ended | 0 |
