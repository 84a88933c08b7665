# The ring between recorder and agent

**Problem.** Recording must never enter the kernel, an agent must be able to restart or meet a
damaged ring, and simulations put 65,000 rings in one process. Timings are from a shared AMD EPYC
virtual machine, by `build/recorder_calls` and the programs in `experiments/recorder`.

## Where the state lives

| First write to a pre-touched page after a `fork` | Median | 99% |
|---|---|---|
| Private memory | 4,417 ns | 11,187 ns |
| Shared memory (chosen) | 60 ns | 501 ns |

One `fork` in the application makes private memory break the 10 µs promise. So the whole recorder,
stack and totals included, lives in its ring file. The price is that a child shares it, so a fork
handler cuts the child off.

**A wrong guess: that pre-touched data is enough.** The test under a seccomp filter failed in about
one run in eight. We blamed the stack, and touching 16 KiB more changed nothing (22 of 200).
`perf record -e page-faults` showed the first call of the C library's `memcmp`: code is mapped in on
first use too, and address randomisation decides whether a neighbour has already brought it in.
Set-up now records one step into scrap memory. After that, 1,600 runs had no fault. For the same
reason the header asks for calls to be bound at start-up.

## Rows

Fixed slots for 256 regions of 8 bytes would take 2,080 bytes a row, against 192 for 40 regions of
4 bytes, so rows vary in size. A row that passes the ring's end spills into spare room instead of
wrapping, so neither side ever splits a copy. Each row carries its step, so a dropped row needs no
record of its own: it is a step without a row.

Over 16,384 rings, a row costs 116 ns to write and 47 ns to read, and a ring's status 54 ns.

## Finding rings

| Learning that nothing is new | 128 rings | 32,768 rings |
|---|---|---|
| List the folder | 99 µs | 35,165 µs |
| Size of an append-only index (chosen) | 2.6 µs | 2.4 µs |

inotify is out: a user has few instances, and simulations run thousands of agents. The folder's time
of change is too coarse to trust. The index also settles two races with one atomic append: a ring is
listed only when it is complete, and the first entry fixes the run's size, so a second launch of
another size is turned away.

## Telling that a process died

These were weighed, not built:

- `kill(pid, 0)` takes a zombie or a reused number for alive.
- A pidfd takes a descriptor for each process.
- A robust mutex belongs to a thread, and handles may outlive the thread that opened them.
- A file lock that the mapping keeps alive depends on the file system, and a false death would turn
  a healthy run into gaps.

We compare the start time in `/proc`, once a second for each process, and say "died" only when sure.
A process in another pid namespace is never declared dead; its steps become gaps at the deadline.

## Stray writes

At first rows had no checksum. A write that hit only a value went unseen, and 128 bytes that hit a
header hid every later row. Now each piece has a checksum that also covers its position, so the
reader can search for the next sound one, and what is left from an earlier lap never passes. With
the times that [clock windows](clock-windows.md) need, a header grew from 32 to 64 bytes.

Cutting a ring file short while it is mapped still raises SIGBUS on both sides, which is why the
folder must be writable by its owner alone.
