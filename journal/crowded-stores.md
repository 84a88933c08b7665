# A store's work does not grow with the runs that it holds

## The problem

Three stores with 3,000 ended runs and 120 live jobs never recovered from a pause of 5 s. A job whose save took over 0.5 s asked each store
for its report twice a second, only to show a line of text. The report listed every run, on the thread that also saves. So saves stayed slow, and
the jobs kept asking. With 9,000 runs, none of 120 jobs saved in 45 s, the thread was 96% busy, and a store grew to 2.9 GB.

Reading the store for the same shape found more of it. Each of these walked all runs: every tick, every closed connection, every write while
recovering, and gossip, which never ceases while a job is live. A report also made every idle root answer. An emptied store queued one synced
write for each stored run, ahead of all saves. A paused store that woke answered each queued request of a joining peer with a whole list.
Roots asked a late store ten times a second, and a job that reserved its name fifty times.

## What was chosen

The runs are filed by what they need (`replicas.h`), and [the spec](../docs/spec/log-protocol.md#staying-ahead-of-the-load) lists each bound.

| For gossip | Verdict |
|---|---|
| Number each change, and send those after the peer's last | Not built. A store must hear a peer's state again after its *own* state changes, as when it sets a log aside. Numbered changes are sent once |
| Send pages of the runs that are not known to be level | Chosen. It repeats until both agree, as whole lists did, and the receiver keeps no state |
| Page the first list after a start too | Not built. A peer must see a starting store's whole list before that store copies anything, or a lost disk goes unnoticed. The pages would have to be put together first, which saves the thread nothing |

So a start still costs work for every run, a few times for each peer. That is the one exception.

Jobs now send a new kind of request for health, which a store of 1.3 ignores. A flag on the old request would have let new jobs overwhelm old stores.
A job of 1.3 sends the same request as `laggard runs` of 1.3, which needs the whole list. Only the job also asks about a run on that connection, and the store tells them apart by that.

Backing off by the time since a store's last word does not work: a store that is seconds behind still answers all the time. The pause follows the age of
the oldest question that is unanswered.

With that, the first case passed: 120 of 120 jobs saved two blocks within 7.9 s, at 3% of the thread and 52 MB.

## The loop that the simulation could not show

A restart of all three passed in the simulation, and on real sockets **none of 200 jobs saved in 60 s**. The stores spent 83% of their time in libcrypto.
A store listens while it loads. Callers gave up after 5 s and dialled again, and the store then did a handshake for each dead connection in its queue. That took
long enough for the live ones behind them to give up, and its own peers too.

| Option | Result |
|---|---|
| A cheaper key exchange | A store's side of a handshake took 2.5 ms with P-384, which the test machine's OpenSSL is set to prefer, 0.31 ms with P-256 and 0.20 ms with X25519. Not taken: that is the site's policy, and it would only move the threshold |
| No handshake for a caller that has hung up, callers keep their place for 30 s, and files are synced on 16 threads at a start | Chosen. These three were measured only together. All jobs came back |

## Figures

`bench/store/crowded.py`: 9,000 stored runs, and 200 jobs with a block every 3.2 s. The time is until the last job has saved **two** records, on a machine that was busy with other work.

| Cores for all stores and jobs | Two stores paused for 5 s | All three killed and started |
|---|---|---|
| 32 | 1.7, 2.0, 1.8 s | 11.3, 9.0, 7.9 s |
| 4, jobs at the stores' priority | 4.8 s | 18.6, 22.3, 17.6, 31.3, 16.8 s |
| 4, jobs at the lowest priority | | 13.3, 37.8 s |

The aim was 10 s, and one restart of three missed it even on 32 cores. Each job has four connections to each store, so a store does 800 handshakes, and
its peers wait in the same queue. On four cores the jobs' 1,000 processes and their side of the handshakes fill the processors. With 1,000 jobs, the next steps are fewer
connections for a job, and handshakes off the store's thread.

A rolling upgrade from 1.3, with 3,000 runs and 30 jobs of each release, delayed no job past its two blocks (6.5 s). Those jobs then came through a pause in 1.8 s and a restart in 6.5 s.
At the full size on four cores, stores of 1.3 did not get all jobs saving even before the first fault.

## Found on the way

A seed of the simulation showed a reader that missed a run's end after another had seen it. It had one vote for the end and a third answer without a vote, and concluded that
the end was not chosen. But that third store had no vote because it had committed the end. The rule was in 1.3 too. `log_reader_test.cc` has the case.
