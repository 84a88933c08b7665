# Fixes of launches from work that was not released

| Fix | Now |
|---|---|
| Forks in a standstill | Carried over; see [two races](two-races-at-a-jobs-end.md) |
| The coordinator waits 3 s for a store's word of the end | Carried over |
| A batch job waits for a host that never told of its rings, and that host for an answer | Carried over, and [widened](silent-hosts.md) |
| A slow answer does not hold up word of the trace | Carried over |
| Two stores on one host are parted | Carried over |
| A stranded host writes the trace if the kept rows make it whole | Carried over |
| A brief word of a running host counts, and a host does not fall back on a lost watcher | Carried over |
| One `srun torchrun` for each host | Written again |
| The first root keeps away from the stores' racks | Left out. A root that is lost with a store costs no row, and `LostHosts` has saving resume within 5 s. By itself it made `LostHosts.DelayNoBlockForFiveSecondsAndRestartNobody` fail, with a block 10 s late, so it was taken out again |
| Fewer control messages when a rack is cut off | Not needed: it mends no bug |
