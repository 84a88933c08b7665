# An outage past the deadline ended a live run, if other ranks had finished long before

**Found by** an independent test of the core.

**How it showed** 267 of 350 steps were neither saved nor marked.

**Cause** "All ranks that are heard have ended" was taken for the end of the job.

**Fix** That counts only if one of them ended around the time that the others fell silent, or later. Otherwise it is an outage
like that of all hosts, and a run whose last hosts never return needs `laggard close`. A new root takes the ledger's departed ranks
for earlier endings, unless a gap follows them (`cut_host_with_the_root_ends_the_run`). An agent whose ranks outlive their run now says so.

At first each new plan dated the earlier endings anew (`cut_host_with_an_aggregator_ends_the_run`).

**Test** Those two scripts; `ends/outage_beside_finished_ranks_ends_the_run`; `BlockClockTest.EndsWithoutASilentHostOnlyIfOthersHaveEndedSince`.
