# An unmodified LAMMPS loses a little over 1%

**Found by.** A measurement against release 1.2, on a virtual machine of 32 cores whose host had other work.

**How it showed.** `bench/recorder/lammps_steps.py --rounds 1 --steps 8000` gave 2.1, 2.4 and 7.8% (the last while the
host held cores back), against 1.1% for release 1.2 in turn with it.

**Cause.** The first guess, that the agent's new looks and notes had doubled the cost, was wrong. Those runs last 25 s, and the
benchmark counted what the libraries do once, as they start and end, as if it went on for the whole run. What remains is
the agent's and the aggregators' work on cores that ranks need: the tracer takes 1.1 to 1.4% of one core, and every rank waits for most of that.

**What was done.** A profile showed that notes written as JSON took a quarter of the naming thread's time, and they are now plain bytes.
The benchmark gives the time that comes once apart, and the libraries start faster (25 to 29 ms, against 15 for release 1.2).
Runs of 63 s then gave 0.93% against 0.63% for release 1.2 on one day. After further fixes of booking they gave 1.24 and 1.32% against 0.78 and 1.04%.
While the host held cores back, one run gave 3.2%, and one of release 1.2 gave 16.7%. The untraced controls lay between -0.6 and +0.4%, so the two days may not differ.

**Still open.** The fixes of booking and naming cost about 0.3% in all, and were kept.

The benchmark now gives each role's time. In a run of 36 s on a quiet host of 32 cores, LAMMPS lost 1.22%: 0.86 to the tracer's processes, 0.18 to samples and 0.18 to the wrappers.
The naming thread took 0.56% of a core, the aggregators 0.29, the agent's own thread 0.28 and all others 0.13. While the host held cores back, each took 1.5 to 6 times as much, and the loss was 1.78%.

Ticks that grow until the run makes 50 rows a second, and not 200, were tried in one run. It lost 1.42% on a slightly busier host, so they gained nothing that showed, and were not kept.

[Two more designs](../../experiments/naming-on-many-cores) then ran in turn on such a host, three times each. The untraced controls lay within 0.3% of zero.

| Design | Loss | Of that, to the tracer's processes |
|---|---|---|
| Those longer ticks, and naming on every other beat | 0.92, 1.02 and 1.15% | 0.53 to 0.76% |
| The naming thread moves to the next core after every 300 µs of work | 0.53, 0.81 and 1.05% | 0.19 to 0.66% |

The second takes more processor time, but the ranks' small delays overlap. It is now in the product (`src/paths/core_rounds.h`), for the naming thread and for the agent's own look at named rings.

- A thread moves only if its allowed cores were idle for less than half a core's time, so it never leaves a spare one.
- It stops for the rest of a look once its moves have queued for 20 ms. A move to a core that it has not used lately took 10 µs, and one back to a recent core 1 to 4 ms. A short slice from `sched_setattr` did not change that.
- Its affinity is put back at once, so a long piece of work can still be balanced.

Three runs each of 37 s took turns on a virtual machine with 32 AMD EPYC cores. The untraced controls lay between -0.3 and +0.6%.

| | Loss | Of that, to the tracer's processes |
|---|---|---|
| Release 1.4.0 | 1.26, 1.88 and 1.56% | 0.91 to 1.54% |
| With the moves | 1.20, 0.80 and 0.88% | 0.40 to 0.83% |

In the run with 1.20% the host held the cores back three times as much as in the next two, and the stores alone took five times their usual time. It still passes the limit, so the bug stays open.

Three more pairs on such a machine gave 1.02, 0.92 and 0.96%, and 1.31, 1.49 and 1.48% for release 1.4.0. The tracer's processes took 0.51 to 0.61% of that, the samples 0.17% and the wrappers 0.20 to 0.23%.
So there is no slack on a quiet host either. The rarer ticks and looks have not been tried together with the moves.

**Test.** [The coin](../the-coin.md) has replaced that benchmark, which overstated the loss. It gives 0.36% ±0.12 on an idle machine. It needs all cores, so the suite does not run it.
