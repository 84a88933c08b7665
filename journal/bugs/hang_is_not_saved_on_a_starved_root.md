# A hang is not saved while the root keeps losing its core

**Found by** one failure of `budget/second_hang_waits_in_a_tight_budget`, with ten jobs on three cores.

**How it showed** The steps before a hang were not saved in time. In the simulation, a root that stands still for 0.8 s in every 2 s never saves them.

**Cause** Each pause of the root of over 250 ms began the wait for a hang anew, all 6 s of it, or 18 s in that script. That failure left no log, so this cause fits it but is not proved for it.

**Fix** Only the pause itself is taken off the wait.

**Test** `Heartbeats.ShowAHangThoughTheRootKeepsLosingItsCore`.
