/* Laggard's recorder: times named regions of each step of a parallel program.
 *
 *     laggard_init(rank, size);
 *     int solve = laggard_region("solve", LAGGARD_WORK);
 *     for (...) {
 *       laggard_begin(solve);  ...  laggard_end(solve);
 *       laggard_step();
 *     }
 *     laggard_finish();
 *
 * After set-up no call waits, allocates or enters the kernel. Only where shared memory is short, or
 * with a handle that has no max_regions, does naming a region past the 128th take memory. Every
 * call is harmless before set-up, after the finish, in a forked child and when no tracer is
 * running.
 *
 * Threads: the time of the thread that called laggard_init counts. Any thread may name regions; all
 * other calls do nothing on other threads. A handle belongs to one thread at a time.
 */
#ifndef LAGGARD_LAGGARD_H
#define LAGGARD_LAGGARD_H

#include <stddef.h>
#include <stdint.h>

/* `noplt` binds a call when the program starts, instead of when it is first made. */
#if defined(__has_attribute)
#if __has_attribute(noplt)
#define LAGGARD_API __attribute__((visibility("default"), noplt))
#endif
#endif
#ifndef LAGGARD_API
#define LAGGARD_API __attribute__((visibility("default")))
#endif

#ifdef __cplusplus
extern "C" {
#endif

/* Blame comes from work regions only: a long wait means that some other process was slow.
 * Time that may be either is undecided, and counts as neither. */
enum { LAGGARD_WORK = 0, LAGGARD_WAIT = 1, LAGGARD_UNDECIDED = 3 };

/* As the rank and size: take both from the variables that mpirun or srun set. */
enum { LAGGARD_AUTO = -1 };

/* As a number of neighbours: all ranks. */
enum { LAGGARD_EVERYONE = -1 };

/* Results. Failures are negative, and the program may carry on after any of them. */
enum {
  LAGGARD_OK = 0,
  LAGGARD_OFF = -1,     /* Nothing is being recorded here. */
  LAGGARD_INVALID = -2, /* An argument is out of range. The call changed nothing. */
  LAGGARD_FULL = -3,    /* There is no room for another region, count or neighbour. */
  LAGGARD_TAKEN = -4,   /* Another process or launch has already recorded in this place. */
  LAGGARD_SYSTEM = -5   /* The ring could not be made; errno says why. */
};

/* Zero in any field but `rank` selects its default. This never grows: see laggard_set. */
typedef struct laggard_options {
  const char* folder;   /* Where this host's rings are. Default: $LAGGARD_RINGS. */
  int32_t rank;         /* From 0 to size - 1. */
  int32_t size;         /* Processes in the run. Default: rank and size come from the launcher. */
  uint64_t ring_bytes;  /* Room for unsaved rows. Default: $LAGGARD_RING_BYTES, or 896 KiB. */
  uint32_t sum_steps;   /* Steps summed into one. Default: $LAGGARD_SUM_STEPS, or 1. */
  uint32_t max_regions; /* Regions and counts together. Default and limit: 1,024 and 16. */
  uint32_t name_bytes;  /* Room for all their names together. Default: 255 for each. */
  uint32_t patient;     /* Not zero: the caller ends no step until laggard_recorder_has_room. */
} laggard_options;

/* ---- The process's own recorder ---- */

/* Starts recording. A second call changes nothing. Returns LAGGARD_OFF, silently, when no tracer is
 * running; any other failure also prints one line. */
LAGGARD_API int laggard_init(int rank, int size);
LAGGARD_API int laggard_init_with(const laggard_options* options);

/* Chooses a setting for the recorders that start after it, over the variable LAGGARD_ and its name
 * in capitals. "group" can also be changed afterwards. Returns LAGGARD_INVALID for a name that this
 * release does not know, a value that it cannot take, or a setting that comes too late.
 *
 *     group               This process's component, such as "ocean", in up to 63 bytes
 *     windows             "auto", or "steps" or "clock" to insist on one kind of window
 *     first_step_seconds  How long the run waits for a first step before it turns to the clock
 *     sum_steps, ring_bytes, clock
 */
LAGGARD_API int laggard_set(const char* name, const char* value);

/* The rank and size with which this thread records, or LAGGARD_OFF. */
LAGGARD_API int laggard_rank(void);
LAGGARD_API int laggard_size(void);

/* Returns the number of the region called `name` (1 to 255 bytes), or a failure, which the calls
 * below ignore. The first call for a name fixes its kind. It works before set-up too. */
LAGGARD_API int laggard_region(const char* name, int kind);

/* Regions nest, and time goes to the innermost one alone. */
LAGGARD_API void laggard_begin(int region);
LAGGARD_API void laggard_end(int region);

/* Like laggard_begin, for a region that may stay open across the end of a step. */
LAGGARD_API void laggard_begin_lasting(int region);

/* From now on, time outside every region goes to `region` instead of nowhere. */
LAGGARD_API void laggard_outside(int region);

/* Adds a time measured elsewhere, such as on a GPU. Refuses a negative time, and one that would
 * take the region past 2^47 - 1 ns (39 hours) in this step. */
LAGGARD_API int laggard_add(int region, int64_t ns);

/* Returns the number of the count called `name`, such as "cells", or a failure. Names are as for
 * regions, and a process may have 16 counts. */
LAGGARD_API int laggard_count(const char* name);

/* For what the process has, such as cells: this step and each later one count `n`, until the next
 * call. A step counts the last number that was set before its end. It works before set-up too. */
LAGGARD_API int laggard_count_set(int count, int64_t n);

/* For what it does, such as iterations or bytes written: adds `n` to this step alone. Both calls
 * refuse a negative number, and one past 2^47 - 1 in this step. */
LAGGARD_API int laggard_count_add(int count, int64_t n);

/* From this step on, the wait `region` is for these ranks: up to 256, in each of up to 16 waits.
 * For a collective of all, give NULL and LAGGARD_EVERYONE. A call that changes nothing costs
 * nothing in the trace. The first few that do may each take a page of memory. */
LAGGARD_API int laggard_neighbours(int region, const int* ranks, int count);

/* Gives the current step the application's own number. Later steps count on from it. */
LAGGARD_API void laggard_label(int64_t label);

/* Ends the step. Regions left open by laggard_begin are closed, and counted as unbalanced. */
LAGGARD_API void laggard_step(void);

/* Ends the step and leaves every region open: for steps that end deep inside the program. */
LAGGARD_API void laggard_step_within(void);

/* Stops recording, without waiting for anything. If a region was begun or a time added since the
 * last end of a step, that becomes one last step. Exiting with status 0 does the same,
 * on any thread. */
LAGGARD_API void laggard_finish(void);

/* ---- Handles, for a program that plays many processes. They always keep their steps. ---- */

typedef struct laggard_recorder laggard_recorder;

/* Makes a recorder that takes one memory mapping and no descriptor. Prints nothing. On failure
 * `*recorder` is null, which every call below accepts. */
LAGGARD_API int laggard_recorder_open(const laggard_options* options, laggard_recorder** recorder);

LAGGARD_API int laggard_recorder_set(laggard_recorder* recorder, const char* name,
                                     const char* value);
LAGGARD_API int laggard_recorder_region(laggard_recorder* recorder, const char* name, int kind);
LAGGARD_API void laggard_recorder_begin(laggard_recorder* recorder, int region);
LAGGARD_API void laggard_recorder_end(laggard_recorder* recorder, int region);
LAGGARD_API int laggard_recorder_add(laggard_recorder* recorder, int region, int64_t ns);
LAGGARD_API int laggard_recorder_count(laggard_recorder* recorder, const char* name);
LAGGARD_API int laggard_recorder_count_set(laggard_recorder* recorder, int count, int64_t n);
LAGGARD_API int laggard_recorder_count_add(laggard_recorder* recorder, int count, int64_t n);
LAGGARD_API int laggard_recorder_neighbours(laggard_recorder* recorder, int region,
                                            const int* ranks, int count);
LAGGARD_API void laggard_recorder_label(laggard_recorder* recorder, int64_t label);
LAGGARD_API void laggard_recorder_step(laggard_recorder* recorder);

/* Adds ns[i] to the region or count with the number i, for each i below `count`, and ends the step.
 * If one value is refused, it does neither. */
LAGGARD_API int laggard_recorder_row(laggard_recorder* recorder, const int64_t* ns, size_t count);

/* Ends the step and says that its values are not known, which makes it a gap. */
LAGGARD_API void laggard_recorder_skip(laggard_recorder* recorder);

/* Not zero if the next row will fit, whatever its values. */
LAGGARD_API int laggard_recorder_has_room(const laggard_recorder* recorder);

/* Finishes, and frees the handle. Its rows stay in the ring until they are saved. An exit with
 * status 0 finishes the handles that are still open. */
LAGGARD_API void laggard_recorder_close(laggard_recorder* recorder);

/* The ring_bytes with which there is room for `rows` rows of `regions` values up to `largest_ns`.
 * A row with a value of 2^32 ns (4.3 s) or more takes about twice the room. */
LAGGARD_API uint64_t laggard_ring_bytes(uint32_t rows, uint32_t regions, int64_t largest_ns);

/* A result in words. */
LAGGARD_API const char* laggard_result_text(int result);

#ifdef __cplusplus
}
#endif

#endif
