# An outage past the deadline ended a live run, if other ranks had finished long before

**Found by** an independent test of the core.

**How it showed** 267 of 350 steps were neither saved nor marked.

**Cause** "All ranks that are heard have ended" was taken for the end of the job.

**Fix** That counts only if one of them ended around the time that the others fell silent, or later. Otherwise it is an outage
like that of all hosts, and a run whose last hosts never return needs `laggard close`. A new root cannot date earlier endings,
and still ends such a run at the deadline. An agent whose ranks outlive their run now says so.

At first each new plan dated the earlier endings anew (`cut_host_with_an_aggregator_ends_the_run`).

**Test** That script; `core/outage_beside_finished_ranks_ends_the_run`; `BlockClockTest.EndsWithoutASilentHostOnlyIfOthersHaveEndedSince`.
