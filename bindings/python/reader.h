// The C interface that the Python package loads with ctypes; laggard/_reader.py mirrors it.
// A trace never changes once it is open, so any call may run on several threads at once.
#pragma once

#include <cstddef>
#include <cstdint>

extern "C" {

struct laggard_reader_trace;

// What every call returns: text, an array of records, or an error's message.
struct laggard_reader_answer {
  const char* bytes;
  size_t size;
  bool failed;
};

struct laggard_reader_selection {
  uint64_t first_step;
  uint64_t steps;
  const uint32_t* ranks;  // Rising.
  size_t rank_count;
  const uint32_t* columns;
  size_t column_count;
  int64_t group;     // -1 for none.
  const char* grid;  // As the command line takes it, or empty.
};

// A saved window or a gap. Unknown times are -1, and a gap's other fields are zero.
struct laggard_reader_window {
  int64_t first_step;
  int64_t steps;
  int64_t label;
  int64_t end_unix_ms;
  int64_t begin_ns;
  int64_t wall_ns;
  int32_t region_error_ppm;
  bool saved;
  bool step_lists;
  bool work_steps;
  bool by_clock;
};

// One place in a ten-slowest list.
struct laggard_reader_entry {
  int64_t first_step;
  int64_t ns;
  int32_t steps;
  int32_t rank;
  int16_t column;  // -1 for total work.
  int16_t place;   // From 1.
};

// One region over all ranks or a group, in one step or, where steps keep no lists, in one window.
struct laggard_reader_tally {
  int64_t first_step;
  int64_t steps;
  double sum_ns;  // NaN in a gap, as are the next two.
  double max_ns;
  double slowest_rank;
  int64_t column;
};

// One rank of an episode of straggling. An episode's ranks are adjacent, and alike in the rest.
struct laggard_reader_straggler {
  int64_t episode;  // From 0, the worst first.
  int64_t rank;
  int64_t first_step;
  int64_t steps;
  int64_t column;
  int64_t excess_ns;
  int64_t worst_rank;
  int64_t ns;
  int64_t usual_ns;
  int64_t elsewhere_ns;
  int64_t all_ranks_excess_ns;
  int64_t label;
  int64_t end_unix_ms;
  int64_t exact;  // 1 if `ns` is.
};

using laggard_reader_result = const laggard_reader_answer*;

void laggard_reader_free(laggard_reader_result answer);

// `name` is a file's path or, if `cluster_file` is not null, the name of a run on those stores.
laggard_reader_result laggard_reader_open(const char* name, const char* cluster_file,
                                          laggard_reader_trace** opened);
// Opens a second trace with all that has been saved by now.
laggard_reader_result laggard_reader_reopen(const laggard_reader_trace* trace,
                                            laggard_reader_trace** opened);
// Opens a second trace in which each selected step is a window, for its values alone.
laggard_reader_result laggard_reader_by_step(const laggard_reader_trace* trace,
                                             const laggard_reader_selection* selection,
                                             laggard_reader_trace** opened);
void laggard_reader_close(laggard_reader_trace* trace);

// These answer in JSON.
laggard_reader_result laggard_reader_info(const laggard_reader_trace* trace);
laggard_reader_result laggard_reader_hosts(const laggard_reader_trace* trace);
// Reads steps, ranks and a grid as the command line takes them.
laggard_reader_result laggard_reader_select(const laggard_reader_trace* trace, const char* steps,
                                            const char* ranks, const char* grid);
laggard_reader_result laggard_reader_weights(const laggard_reader_trace* trace,
                                             const laggard_reader_selection* selection);
laggard_reader_result laggard_reader_gaps(const laggard_reader_trace* trace,
                                          const laggard_reader_selection* selection);
laggard_reader_result laggard_reader_interference(const laggard_reader_trace* trace,
                                                  const laggard_reader_selection* selection);
laggard_reader_result laggard_reader_window_count(const laggard_reader_trace* trace,
                                                  const laggard_reader_selection* selection);
laggard_reader_result laggard_reader_report(const laggard_reader_trace* trace,
                                            const laggard_reader_selection* selection);

// These answer with arrays of the records above.
laggard_reader_result laggard_reader_windows(const laggard_reader_trace* trace,
                                             const laggard_reader_selection* selection);
laggard_reader_result laggard_reader_entries(const laggard_reader_trace* trace,
                                             const laggard_reader_selection* selection,
                                             bool total_work);
laggard_reader_result laggard_reader_tallies(const laggard_reader_trace* trace,
                                             const laggard_reader_selection* selection,
                                             bool total_work);
laggard_reader_result laggard_reader_stragglers(const laggard_reader_trace* trace,
                                                const laggard_reader_selection* selection);

// For each block, a double for each column: its sum over the selected steps.
laggard_reader_result laggard_reader_sums(const laggard_reader_trace* trace,
                                          const laggard_reader_selection* selection);

// Fills `count` values by window, rank and column, or else their errors.
laggard_reader_result laggard_reader_values(const laggard_reader_trace* trace,
                                            const laggard_reader_selection* selection, size_t count,
                                            double* ns, bool errors);
}
