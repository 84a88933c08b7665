# Python's frames, from outside

**Problem.** A thread of ours sampled Python from inside. To read a frame it took the interpreter's lock and made
objects, so garbage collection and the program's own `__del__` ran on it, and 4 of 16 ranks deadlocked. It also could not
see a native function, or run at all while one held the lock.

| Option | For | Against |
|---|---|---|
| A more careful thread inside | One interface for all versions | Any call of Python's can collect garbage |
| Python's own trampolines for `perf` | Frames show in the machine's stack | Only from 3.12, and they change how every call is made |
| Frames from the copy of the stack in a sample | Exact in time | From 3.11 a Python call leaves nothing on the machine's stack |
| Copy its memory from the agent, as py-spy does (chosen) | Cannot harm the program | A table of offsets for each version, and the kernel may refuse |

Only the first and the last were built.

**No pause.** py-spy stops the process by default. A stop would be a disturbance of ours, so frames may change while they are
read. Every code object is checked by its type, and every list and length is bounded. In 2 million readings of a program that
does nothing but compile, call and free functions, on four builds of Python, no name was made up. On a fifth, 3.12, a reading once ended at the
marker that Python puts between its frames, so code that has no file is now passed over.

**Versions.** The offsets of 3.8 to 3.12 were printed by a program that was compiled with each version's headers. From 3.13
the interpreter carries a table of them, which serves the free-threaded builds too. But that table's own order changes with each
version, so 3.16 will need one more line, and is refused in words until then. Before 3.11 nothing exports the version, and file names
lie for embedded interpreters, so it is told by which functions exist.

The tests passed on conda-forge's 3.8 to 3.15, its free-threaded 3.13 and 3.14, and Debian's 3.11.

**What it does not do.** Before 3.11 a thread's state lacks the kernel's number for it, so only the main thread is found.
Subinterpreters and PyPy are not read.
