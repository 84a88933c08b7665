# A steady process gets no look

**Problem.** Beside 32 ranks of LAMMPS the tracer's threads took 16.7 ms/s in 63 wake-ups a second, and [the coin](the-coin.md) gave 0.23% ±0.09 for the beats alone. The naming thread had 9.3 ms/s of that.
Its profile is flat: everything is cold on each beat, and no function has over 2%. So work must be left out, and not tuned.

## What was built

- **Steadiness.** On a beat the naming thread takes a process's samples and reads its meters. It looks only if a stretch has taken 40 ms more or less than expected, a sample has a strange name,
  12 samples have come, the log of visits is nearly full, or 10 s have passed. A process that polls, sleeps, has working threads or runs Python always gets its look.
- **Rests from 16 ranks on,** if the run has one aggregator. Only runs that are started by hand do.
- **Fewer readings of clocks** in peeks and between moves.

`bench/books/audit.py --steady` has programs that seldom change: late in the run, one rank stalls, one gains a function, and one swaps two that are equally long. With 16 ranks all four seeds were right either way.
With steadiness 2.0, 1.3, 3.8 and 2.2% of the worst rank's time were misplaced, and without it 1.7, 1.4, 4.3 and 2.7%.

## What it gained

LAMMPS ran three times with and without both, in turn, on an idle machine of 32 cores. Each of the losses is within ±0.2.

| | Without | With |
|---|---|---|
| The tracer's threads, ms/s | 19.1, 16.4, 17.4 | 14.9, 16.8, 14.5 |
| Of that, naming | 11.2, 9.5, 9.7 | 7.7, 8.8, 7.2 |
| Wake-ups a second | 67, 62, 61 | 55, 60, 54 |
| Looks a second | 25 | 16 to 17 |
| Loss to the threads | 0.44, 0.39, 0.41% | 0.31, 0.39, 0.30% |

**That is far from a third, and 30 wake-ups.** The aggregators woke as often in both, since the run never rested. That was a wrong guess: we saw one aggregator's log, but `laggard run` always starts two. So the gain above is that of steadiness alone.
One run in which every run of 16 ranks could rest had 10.6 ms/s, 42 wake-ups and 12 looks. The condition should be that all aggregators share one host.

Two more causes are suspected, and not proven. LAMMPS may fill the log of visits within three beats, which forces a look. And blocks were saved a second after their beat,
perhaps since only some ranks' rows had their names in time, which costs a further look and exchange.

## Options that lost

| Option | Why not |
|---|---|
| Rests for every run, or for all from 16 ranks on | The second was built. Failovers of small runs then took longer than the 2 s that the simulation requires |
| Errors and notes only every few looks | Not built. It saved a quarter of the naming thread in a prototype. That is about 0.02% of the run, for stated errors that are up to 9 s old |
| [Moving the aggregator from core to core](../experiments/aggregator-takes-turns) | The time between beats, where the blocks lay, cost 0.13% ±0.06 with it and 0.15% ±0.08 without. The aggregator took 3.4 ms/s in place of 2.0 |
| No moves at all | Not run. With them, a beat of 12 ms of processor time cost LAMMPS 1.7 ms. A block without them costs about 0.7 of its time |
