"""The scenarios of `make faults`, the longest first. None may cost a window unless it says so with `excuse`."""

from . import storms, long_blocks, jobs, launchers, ticks, outages, runs, rest, nodes, disks  # noqa: F401 (registers)
