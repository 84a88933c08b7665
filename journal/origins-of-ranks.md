# A trace says how its ranks were joined

**Problem.** Without MPI, nothing proves that two processes are of one launch. A rank whose program fails before it
records goes on to the next one, under the same name. The coordinator guessed at the job's end, from the commands of
later launches, and renamed the files that it took for mixed. That set a sound sweep aside, missed jobs of two ranks and
jobs that were stopped, and could not mark a run on long-lived stores, which had ended by then.

| Option | Verdict |
|---|---|
| Keep the guess, and add a record after a run's end | Not built. An ended run would change, and the sound sweep would still be called mixed |
| Refuse a launch whose commands differ | Not built. Coupled programs and ranks with arguments of their own would get no trace |
| Count each start in the library's constructor | Not built. It misses a program that never starts, as when its input is lacking, and it takes a wrapper's tools for turns |
| Put the commands in the run's header | Not built. The root writes that before the last ranks have come |
| **Each ring states its origin, and the first saved block lists them** | Chosen |

The origin goes the way of the executable's name, so it also reaches a trace that is made from segments. The list has at
most eight commands and eight ranges of each, and takes under 200 bytes however many ranks there are. With MPI no command
is kept, since no rank of an MPI can be a turn ahead. Readers stay silent where every rank has a command of its own.

**Two more proofs.** A launch of Hydra's has one proxy of each number. So on one host, a second proxy 0 is of another
launch, even under the same port. Its start is compared in the kernel's ticks. A first version used nanoseconds of the steady
clock, which each rank computes a little differently, and would have split every launch. And the host that has a
master's address now says so with its rings, so a coordinator that has restarted need not remember any address.

**Deleted.** `turns.cc`, the lists of commands in the launch's messages, the five states of a shifted launch, and the renaming.

**Cost.** A mixed trace keeps its name, so a script that ignores standard error no longer stumbles over it. Ranks with
another command on purpose get one line from each reader.

**Cannot be mended.** [The later cases cannot be saved apart](bugs/failed_rank_that_goes_on_at_once_is_shifted.md). If all
cases have one command, nothing shows the shift, and `info` can only say that a name joined the ranks. The same holds where
Hydra's port repeats, and the rank that failed to start was the only one on its host.
