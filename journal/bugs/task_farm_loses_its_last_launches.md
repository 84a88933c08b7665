# Launches that had no roles 42 s after their script's end were given up and deleted

**Found by** An independent test of `laggard run`.

**How it showed** Of 500 quick launches 54 to 150 got no trace. `run` blamed the ports, and removed their rings.

**Cause** Launches got roles at eight a second. The coordinator gave up on the rest, and then took those that it had
assigned for all.

**Fix** No launch is given up. One that has no roles 30 s after the end, or 1.5 s after it at SIGTERM, gets an
assignment without any. Its hosts keep its rows on disk, and its trace is made of those like any abandoned run's.

A host needed 19 free ports to get any role, and now only as many as its roles take. Launches that still run come first,
and ended ones start 16 at a time. That did not raise the rate on four cores, where half of the time goes into TLS
handshakes.

The script takes 107 s of processor time, or 0.2 s for each launch, and 57 s on two idle cores. With about one core it passes its own limit
of 100 s, so it gets cores of its own.

**Test** `task_farm_loses_its_last_launches.py`, `five_hundred_launches_in_1024_descriptors.py`,
`HasTheRowsKeptOfALaunchThatNeverGotItsRoles`, and `test_a_launch_gets_its_trace_with_few_ports_or_none_for_its_roles`.
