# Reading and writing a launcher's words

## Where the program begins

**Problem.** `run` adds its variables to srun's `--export`, and must leave the program's own alone. In
`srun --x ./app --export out.csv`, that depends on whether `--x` takes a value. We had a table of srun's switches. It
had been [completed once](bugs/srun_switches_are_misread.md), and lacked ten of later releases. After any of them the
program got our variables' names in front of `out.csv`. A site's plug-ins add options that no table can have.

| Option | Verdict |
|---|---|
| A longer table | Stale with the next release. Its completion of prefixes would also take `--wait 5` for `--wait-for-children` |
| A table of the options that take values | It harms no program when stale, but loses the trace |
| Take the first executable word for the program | `-p test` names one, and a program that is only on the compute nodes does not |
| Wrap `getopt_long` inside srun | Exact, but nothing is loaded into srun under `--no-mpi` |
| Run `srun OPTION --version`, and take a failure for a value | An srun that fails for another reason would lead to the harmful answer |
| Run `srun OPTION`, and look for getopt's "requires an argument" (chosen) | Without a command srun starts nothing. With no answer, no further word is changed |

srun thus settles joined letters, cut names and plug-ins itself, and the table and both parsers for it are gone. It is
asked only on the way to an `--export` that would have to change, and only about options that a separate word follows.
Most commands ask nothing. The test gives Slurm 22.05 a plug-in with a new switch and a new option.

The preloaded library had a second fault of this kind: it put our libraries into any `--export=ALL,LD_PRELOAD=...`, also
among the program's arguments. Both now use one function. `run` itself still puts them before any library that a word of
its command assigns to `LD_PRELOAD`, wherever that word stands, since the program may be a wrapper such as `env`.

Other launchers have no common answer to ask for. Two of their words are ever replaced: Open MPI's `--app`, and a host
file that is a pipe. Neither is touched after an option whose value is a program on this host, since that option may be an
unlisted switch. Only `--app` had that rule before. It misses a program that this host cannot find.

## Hosts

**Problem.** Linux allows 131,072 bytes in a word. With names of 40 characters, the `--hosts` of PALS's second `mpiexec` passed that at 3,197
hosts, and there was no trace. The same word was made from Open MPI's rank files, from the host files of coupled
programs, from Intel MPI's `-host` options, and from the hosts to be revived. An application file's hosts became two words each.

Every list that Laggard makes now goes in a host file, at any size, so small tests run the path that large jobs do. The
file is in memory and belongs to the coordinator that starts the launcher. One in the working folder would let a hung disk stop the hosts, and
one of `run` would be gone when its standby revives them. With 12,288 such names, the second launcher's words are
under 500 bytes in each of those cases. PALS itself was not available: its `--hostfile` was tested on a stand-in.
