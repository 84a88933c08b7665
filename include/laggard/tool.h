/* Calls for libraries that record on a program's behalf, as the MPI wrappers do. They act on the
 * process's own recorder, under the rules of laggard.h. They may change with each release.
 */
#ifndef LAGGARD_TOOL_H
#define LAGGARD_TOOL_H

#include "laggard.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct laggard_moment {
  int64_t ticks; /* A reading of the recorder's clock, or 0 if this thread does not record. */
  int innermost; /* The innermost region that is begun and not ended, or else
                    that of laggard_outside, or LAGGARD_OFF. */
} laggard_moment;

LAGGARD_API laggard_moment laggard_now(void);

/* For time that is named only when it ends. Gives `past` the time from the last call that changed
 * regions up to the reading `ticks`, and makes `next` the region outside all others. A negative
 * `past` stands for the innermost open region, and a negative `next` changes nothing. Nor does any
 * once the program has called laggard_outside. */
LAGGARD_API void laggard_switch(int past, int next, int64_t ticks);

/* Undoes laggard_switch's `next`: time outside all regions goes nowhere again. */
LAGGARD_API void laggard_leave_outside(void);

/* Like laggard_begin_lasting and laggard_end, but as of the last laggard_switch. */
LAGGARD_API void laggard_enter(int region);
LAGGARD_API void laggard_leave(int region);

/* Regions that begin or end within `ticks` of the last laggard_switch, up to 65,535, leave that
 * time to whichever call comes next. The begin of any but the one that is innermost now ends that.
 */
LAGGARD_API void laggard_hold(int64_t ticks);

/* Time that a tool counts by itself, without a call. */
typedef struct laggard_loan {
  uint64_t key;        /* The tool's own. It is set to 0 when the loan ends. */
  int64_t until_ticks; /* The tool may move this on, but not past the open piece's deadline. */
  int region;
} laggard_loan;

/* The next call that books time, or this one again, first gives the loan's region the time up to
 * `until_ticks`, and ends the loan. NULL makes no new one. */
LAGGARD_API void laggard_lend(laggard_loan* loan);

/* Any thread: the ring's OpenPiece, or null before set-up. It stays in place. */
LAGGARD_API void* laggard_live_piece(void);

/* How often a step has been ended, by anyone. Steps that are summed count one by one. */
LAGGARD_API int64_t laggard_ended_steps(void);

/* Has the recording thread call `hook` whenever it is about to end a step. */
LAGGARD_API void laggard_before_steps(void (*hook)(void));
/* Likewise when it is about to finish, also by an exit. An exit then finishes only after the
 * program's handlers. NULL takes all that back, and amid such an exit it finishes at once. */
LAGGARD_API void laggard_before_finish(void (*hook)(void));

/* The number of the thread that set the recorder up, as gettid gives it, or 0. Any thread. */
LAGGARD_API int laggard_thread(void);

/* Whether the ticks are, or will be, the processor's cycles and not CLOCK_MONOTONIC. */
LAGGARD_API int laggard_counts_cycles(void);

/* Before set-up: the program will end no step, so unless it or the user sets first_step_seconds,
 * the run soon turns to the clock. */
LAGGARD_API void laggard_expect_no_steps(void);

/* After set-up: takes that back. */
LAGGARD_API void laggard_expect_steps(void);

/* Before set-up: the program names no regions of its own, so no memory is taken ahead for them. */
LAGGARD_API void laggard_expect_no_regions(void);

/* Before set-up: the process has started MPI, so all others of its launch are alive. */
LAGGARD_API void laggard_join_world(void);

/* How many processes the launcher's variables say there are: 1 without any, 0 if they do not say.
 */
LAGGARD_API int laggard_launched_size(void);

/* Has the clock cut whatever is not saved yet, unless the program insists on steps. */
LAGGARD_API void laggard_turn_to_clock(void);

/* LAGGARD_WORK, LAGGARD_WAIT or LAGGARD_UNDECIDED, or a failure. */
LAGGARD_API int laggard_region_kind(int region);

/* Before set-up: makes room for 256 regions of laggard_try_region's, beside the program's own. */
LAGGARD_API void laggard_make_room(void);

/* Like laggard_region after set-up, but it never waits or complains. LAGGARD_FULL may also mean
 * that another thread is naming a region. */
LAGGARD_API int laggard_try_region(const char* name, int kind);

/* Begins the tool's CallsPlaces, which must stay in place, with what the recorder's calls need. */
LAGGARD_API void laggard_add_places(void* places);

/* Like laggard_count, for the one count that laggard_make_room has room for. */
LAGGARD_API int laggard_tools_count(const char* name);

#ifdef __cplusplus
}
#endif

#endif
