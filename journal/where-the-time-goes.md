# Where the time goes in the main job

**Question.** One machine plays the brief's twelve hours in 139 s, but there the ranks, the aggregators and the stores
share 32 cores and have no network. When each has a machine of its own, which of them sets the pace, and do the others
compute, send or wait? That takes the brief's least size: 256 hosts of 128 ranks.

**Method.** `bench/whole_run_on_hosts.py` ran 32,768 ranks x 40 regions x 43,200 steps of `tidewater`, with the unseen seed
271001, as fast as the cluster took rows. There were 256 hosts of one core, 16 aggregators of two cores with one tile each,
and three stores, all virtual machines on AMD EPYC processors. Their traffic went through tunnels that use their own cores,
with a round trip of 3 ms, and such machines can differ twofold in speed. This is one run, of a build from shortly before fabd0965. The trace has
291 MB and no gap, and all 56.6 billion values and 1.8 million lists were checked.

## How long it took

| | Seconds | How it was counted |
|---|---|---|
| **The run** | **214** | From the first row to the last host's exit |
| **The limit** | **24** | Each aggregator took in 12.2 GB. One took 503 MB/s from eight senders that did nothing else |
| The aggregators' cores, at the least | 12 | 1.5 ns to copy and decrypt a value and 5 ns to code it, on 32 cores |
| The hosts' cores | 20 | A median host took 12.4 s to make up and record its rows, and its agent 7.6 s |
| The aggregators' cores, at today's cost | 48 | They took 1,537 s, or 27 ns a value, without the kernel's and the tunnels' part |

So the run takes nine times its limit. It is still 200 times as fast as the job that it stands for.

| Phase | Half had ended, s | 90% | The last |
|---|---|---|---|
| Hosts, with their rows saved | 214.3 | 214.3 | 214.4 |
| Aggregators, which linger after the end | 217.3 | 217.3 | 217.3 |

There is no tail among machines, since each block frees all hosts' rings at once. The tail lies inside each block.

| One of the 675 blocks | Median, ms | Slowest 1% | In all, s | Of that in transit | The last leaf's work | The mean leaf's |
|---|---|---|---|---|---|---|
| Census | 38 | 114 | 27 | 21 | 1.1 | 0.4 |
| Summary | 72 | 209 | 54 | 49 | 0.6 | 0.1 |
| Encoding | 126 | 415 | 103 | 21 | 80 | 43 |
| The root's own work | | | 6 | | | |
| Two stores | 22 | 75 | 17 | | | |
| **From due to saved** | **279** | **642** | **210** | **90** | | |

On eight cores, `report` then took 15 s of wall time and 62 s of processor time, and `stragglers` 0.7 s. Each ran once.

## What the machines did

These are shares of a machine's cores until 90% of the hosts had ended, as the median and the most over the machines.

| | Laggard computing | Sending, and other work of the kernel | On disk | Taken by other tenants | Idle | Traffic |
|---|---|---|---|---|---|---|
| Hosts | 9.4%, 18% | 0.8%, 16% | 0 | 6.4%, 39% | 83%, 95% | 3.5 MB/s out |
| Aggregators | 21%, 31% | 13%, 17% | 0 | 3.7%, 15% | 63%, 71% | 56 MB/s in |
| Stores | 7%, 10% | 25%, 39% | 0.2%, 0.3% | 22%, 43% | 49%, 67% | 1.5 MB/s in |

## Why, and what follows

**The machines mostly wait, and for the root.** It has one block under way at a time, and that was so for 210 of the 214 s.
Hosts wait for room in their rings, and leaves for their next task. So the first gain is in how they coordinate.

- **43% is transit** of the three tasks, each down and up two levels. Twelve hops of 1.5 ms would be 12 s, and they took 90.
  The leaves had the census and the summary ready before they were asked. We suspect that answers queue behind the rows on the same
  machine's tunnel, and the summaries' size, but did not measure either.
- **18% is the slowest leaf** of each encoding, beyond the mean one. Aggregators took from 81 to 137 s of processor time for
  equally many values. That is slower machines and the inner nodes' work, which this run does not tell apart. No fault occurred.
- **20% is the mean leaf's encoding,** on one of its two cores.

With the next block's census and summary under way beside this one's encoding, the encoding's 103 s would set the pace. With
several encodings at once, the aggregators' cores would, at about 75 s with the kernel's part. Twice the limit also needs a
value that costs a leaf under 15 ns. None of this has been tried.

A real job is paced by its own steps, and has 64 s for each block. At the target's ten steps a second it has 6.4 s, for 7.5
times the values, so it is there that one block at a time may bind.
