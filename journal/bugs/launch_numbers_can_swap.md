# Two launches that begin together can get each other's numbers

**Found by** A reading of the code.

**How it showed** `T.lag` and `T.launch2.lag` may be the other way round if two launches begin on different hosts within
a message's delay, or the first one's host is silent for 1.5 s. Both traces are whole.

**Cause** Launches are numbered by their starts, on different hosts' clocks.

**Still open** No fix is possible for the first: clocks cannot be compared more closely than a message takes. For the
second, the later launch would have to wait for a host that may be dead, while its rings fill. A number is part of the
names of its run and folders, which live readers use, so it cannot be given later.

Nor can the files be renamed. A silent host cannot be told from a dead one, and its silence can outlast the later launch.
That one's trace must then be written, as `T.lag` if the host is dead and as `T.launch2.lag` if it is not, and a script
may read it at once. `run` says when it hears of a launch that began over 0.5 s before one with a lower number.

Waiting for every host [was tried](../../experiments/launches-and-signals). The script passed, but with one rankless host
cut off, a launch that now gets all its 1,500 steps got no roles, and had no trace when `run` returned.

**Test** `launch_numbers_can_swap.py` pauses a host, and is expected to fail. `NumbersLaunchesAsTheyBegan` requires the
order outside those cases.
