# Steps or ticks, as a pure function

**Problem.** The root chose between steps and ticks from a summary of 27 fields, with 17 members of its own state. A new root forgot that state. Saving a hang,
a tail or a leaving host's rows was done by changing to ticks, and each needed rules on when not to. Of 602 bugs, 35 were in this.

## What moved where

| The root used to remember | Now |
|---|---|
| Counts 4 s apart, to see steps that are too fast | The recorder notes for how long its usual step has been under 0.5 ms |
| When a lead began, and how it grew | Its age follows from its size and the two ranks' usual steps |
| A second look after one long step | The usual step leaves out the longest, and the lead that the longest explains does not count |
| The leader's quickest steps since another rank finished | The recorder keeps the quickest mean of four steps |
| For how long counts had been equal, and how often the run had returned | The recorder notes for how long its steps have been steady, and the schedule counts the returns |
| That a slow tail had lasted a minute, to tell it from a suspended step | The recorder keeps the longest time without a call, which does not count |

A hang or a tail no longer changes the schedule, and [segments](segments.md) made the rules for leaving hosts needless.

**The price.** Between 5 s and 120 s of work after the last step used to become ticks. They are now one last step or, after a kill, each region's sum in the tail.

## The note of a hang

| Option | Verdict |
|---|---|
| Turn to ticks after 6 s | Tried earlier. It cost sound programs with long steps their steps |
| Agents send the open step whenever it is some seconds old | Not built. Each ring's pieces would be read on every beat of every long step |
| Agents send it each time that its age has doubled | Not built. The note could lack half of the time |
| **The root asks, in the plan** | Chosen. It costs nothing until a hang is suspected |

The note has the form of a list of tails, in a block without steps. In the script of that bug it had 12.7 s of a run that had worked for 8 s and then hung.

## Lines

| File | Before | After |
|---|---|---|
| `agent/agent.cc` | 591 | 132 |
| `root/block_clock.cc` | 349 | 175 |
| The chooser: `schedule_chooser`, and now `steps_or_ticks` | 498 | 366 |
| `agent/own_pace.cc` | 114 | 94 |
| The recorder's `step_meter.h` | 0 | 62 |
| The note, in the root and the agent | 0 | 142 |
| `leaf/longer_ticks.cc` | 0 | 132 |
| `recorder/piece_reader.cc`, without the older rings | 340 | 300 |

The agent and the block clock were split, not shortened: their other jobs have files of their own.

## Wrong guesses

- **That a count which every rank has reached marks a place in its time.** A full ring merges steps, and a rank that then hung had that place inside one long piece. The
  ticks after the gap had zero for it, unmarked. Ticks after a gap now always begin at one moment for all, which also removed a rule.
- **That a piece no longer than a tick lies across one only if the calendars differ.** A ring without room also lets a piece run on. Pieces now say so, and that gap is `ring_full`.
