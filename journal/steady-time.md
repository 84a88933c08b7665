# No duration from the calendar

**Problem.** A clock that was set by an hour made a run of 4 s "take" 3,604 s. Steps' lengths were measured steadily, but gaps
and rows that were handed in took their times from the calendar.

| Option | Verdict |
|---|---|
| Rows carry a monotonic time as well | A wider row and a new ring layout, for a figure that nobody reads |
| The recorder reads the calendar once, and adds the steady time since | Chosen: every difference of its Unix times is then a true duration |

The root bridges a gap by the processes' ages, so no two hosts' calendars meet either. An agent relates a process in another time
namespace to its own clock by the kernel's offsets. The calendar is left to date the run's start, and to line up a ring whose
process cannot be seen. The agent [mends the times](bugs/old_recorder_follows_the_calendar.md) of programs that were linked statically with 1.1.
