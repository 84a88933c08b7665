# Stalls on a mesh cost more than the report's "up to"

**Found by** a test of recorded partners.

**How it shows** 64 ranks each wait for about six random others, and stall now and then. The report says that fixing the stalls would probably save up to 2.10 s, where it saves 7.32 s.

**Cause** The search for partners knows only grids and teams. The waiting that they do not explain is booked as communication, and the saving's top does not take it in.

**Still open.** With [recorded partners](../calls-and-partners.md#what-partners-gained) the saving is exact. Without them, the top should probably reach as far as the waiting that no model explains. That was not tried.

**Test** `tests/bugs/report/stalls_on_a_mesh_cost_more_than_up_to.py`.
