// How a parent joins what its children say. Children are joined in rank order. Pure functions.
#pragma once

#include <span>

#include "codec/codec.h"
#include "model/range.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// In place of the digest of a roll, for leaves that have different ones or an invalid one.
inline constexpr uint64_t kUnknownRoll = 1;

// Appends ranks above all that are listed, or only notes that there are more.
void add_ranks(wire::Ranks& list, RankRange ranks);
void add_ranks(wire::Ranks& list, const wire::Ranks& higher);

// Zero stands for a ring whose size is not known.
inline uint32_t smaller_ring(uint32_t rows, uint32_t other_rows) {
  return rows == 0 || (other_rows != 0 && other_rows < rows) ? other_rows : rows;
}

// `higher` ranks have all their rows below `step`, or have dropped all up to there. Only the ranks
// with the lowest such step stay listed, and only those with the highest.
void add_holding(wire::Progress& into, uint64_t step, const auto& higher) {
  if (step < into.complete()) into.clear_holding();
  into.set_complete(std::min(into.complete(), step));
  if (step == into.complete()) add_ranks(*into.mutable_holding(), higher);
}
void add_dropping(wire::Progress& into, uint64_t step, const auto& higher) {
  if (step > into.dropped_until()) into.clear_dropping();
  into.set_dropped_until(std::max(into.dropped_until(), step));
  if (step == into.dropped_until()) add_ranks(*into.mutable_dropping(), higher);
}

// So many more ranks are silent, and owe their rows from `step` on.
void add_silent(wire::Progress& into, uint32_t ranks, uint64_t step);
// Notes when an agent last reported on a running rank.
void add_report(wire::Progress& into, int64_t sent_ns);
void add_recorded_by_all(wire::Progress& into, uint64_t steps);
void add_opened(wire::Progress& into, int64_t opened_ns);
// Whether `progress` knows of every step that had ended by that time.
bool has_reports_since(const wire::Progress& progress, int64_t run_clock_ns);

// What is known of ranks from which nothing has been heard.
wire::Progress no_progress(RankRange ranks);
// Leaves the whereabouts as they are.
void merge_progress(wire::Progress& into, const wire::Progress& higher);

// Adds the section of the task's own node, and keeps only the size once it passes the limit.
void add_coding(wire::Coded& coded, const wire::Task& task, Layer layer, codec::Coded own);
// The same for a section on which no parent continues.
void add_section(wire::Coded& coded, const wire::Task& task, size_t place, std::string stored);

// Answers an inner node's task from its children's results. Throws Error if they do not fit it.
wire::Result join_results(const wire::Task& task, std::span<wire::Result> children);

// Whether some rank has ended that is not known to have finished.
inline bool some_broke_off(const wire::Progress& progress) {
  return progress.died() || progress.some_status_unknown();
}

}  // namespace laggard::tree
