#!/usr/bin/python3
"""With a GPU's times added, a fix that saves a third of the run "would save at most" a fifth.

Promise: `laggard_add` is for a GPU's times (docs/recording.md), and a saving that is not sure is a range (reading.md).
Trigger: plain use: each rank waits for its kernel in a wait region, and adds the kernel's time. Rank 3's is half again
as long. The report also finds "40% communication", and that ranks "do not all wait for each other in every step",
though each ends in a barrier. CONTROL=1 times the same wait as the work region instead.
Cause: all is scaled by the clock over the sum of the regions, though only the wait overlaps the added time.
"""
from lib.programs import CONTROL, give_up, verdict
from lib.sleepers import findings, traces

STEPS = 150
BODY = """double kernel = (rank == 3 ? 0.06 : 0.04) * (1 + 0.04 * drand48());
  IN("synchronize", LAGGARD_WAIT, usleep(kernel * 1e6))
  laggard_add(laggard_region("kernel", LAGGARD_WORK), kernel * 1e9);
  BARRIER"""
[out] = traces('WORK("kernel", rank == 3 ? 0.06 : 0.04) BARRIER' if CONTROL else BODY, 16, STEPS, marks=True)
most = [finding["most_ns"] / 1e9 for finding in findings(out) if finding["ranks"] == [3]]
if not most:
    give_up("rank 3 is not named")
verdict(max(most) > 0.85 * 0.02 * STEPS, f"a saving of {0.02 * STEPS} s", f"at most {max(most):.2f} s")
