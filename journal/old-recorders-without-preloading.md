# An earlier release's shared recorder under `--no-mpi`

**Problem.** Release 1.4 changed the ring's layout, and its agent reads no other. `run` normally preloads its own `liblaggard.so.1`, so a program that was linked
with 1.3's is traced all the same. Under `--no-mpi` nothing is preloaded. If 1.3 is still installed where the program looks, the program runs, is not traced, and `run` says so.
An upgrade in place is not affected, since the library's name is the same.

Release 1.3 documents both that `--no-mpi` preloads nothing, and that it keeps the program's own recorder. So either the program writes the old ring, or we break
that promise. These are all the ways that we see:

| Option | Verdict |
|---|---|
| The agent also serves live rings of the old layout | It keeps every promise. But it is a second reader and writer of rings, with the old cutting of ticks, only for old programs |
| Preload the recorder under `--no-mpi` too | It stops programs that run today. We tried it on an empty program with the address sanitizer, under `env ASAN_OPTIONS=...`: status 0 without the preload, and 1 with it. `--no-mpi` is the way out for such programs |
| Put our folder on `LD_LIBRARY_PATH` | Not built. A `DT_RPATH` overrides it, and passing the variable to other hosts would replace the value that they set for themselves |
| Preload only if the command's program needs the recorder | Not built. It misses programs that a script starts, and it too would serve only old programs |

**Choice.** None. A job that does not start is worse than one that is not traced and says why. The changelog gives the step: point the program at the new library.
`upgrades/earlier_shared_recorders_are_traced` checks that the program runs to its end, and that `run` gives that advice.
