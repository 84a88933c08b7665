# Running beside the previous release only

## The problem

The stores had code for commands and jobs of release 1.3, and the MPI library for the recorder of 1.4.0. That was only about
50 lines. But CI built both releases for ten scripts, at about 70 core-minutes, and each release would have added a build.

## The rule

Laggard runs beside the previous release, which is now 1.4.1. What any release stored opens for ever, and golden files hold that.

| Option | Verdict |
|---|---|
| Keep every release, and cache their builds | No. That saves the minutes, but each change of a protocol must still suit them all |
| Keep the code, and drop the builds | No. It would be a promise that nothing tests |
| **The previous release only** | Chosen. Stores can still be upgraded one at a time, from each release to the next |

## What it deleted

- `Reporter::send_all_runs`, and the totals that `HealthCheck` made up for a store without pages. A store now ignores a request
  without a listing. An empty list would have told an old command that there are no runs.
- `Store::on_report_request`, and the list of clients that `Watches` kept for it.
- The MPI library's weak references to three calls that 1.4.0 lacked.

| Test | Now |
|---|---|
| The rolling upgrades from 1.3 and from 1.4.0 | One, from 1.4.1. Its reader must refuse a new run by its format's number |
| Sealed rows during an upgrade, an old `close`, old recorders, the MPI library alone | The same scripts, with 1.4.1 |
| An upgraded store on a full disk | 1.4.1 writes the folders, and the script removes `segments`, which 1.3 did not have |
| `diff` against a trace of 1.4.0 | That release wrote the trace once more, and it is kept |
| A program with the static recorder of 1.3, and the simulated jobs of 1.3 | Deleted |

## What it costs

A site with stores of 1.3 stops all three to upgrade, or goes through 1.4.1. A program with the shared recorder of 1.4.0 needs
today's recorder preloaded beside today's MPI library.
