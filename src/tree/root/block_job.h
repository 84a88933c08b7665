// The root's way from some steps to one record: a census, a summary and an encoding. If that does
// not fit the budget, or the last block did not, it measures the noise and tries rungs of the
// ladder that follows from it. It only turns results into tasks. One thread at a time.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "format/budget.h"
#include "format/step_times.h"
#include "model/process_facts.h"
#include "model/range.h"
#include "tree/fitting/budget_fit.h"
#include "tree/root/silences.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// Which mode of the codec won on each tile. A new root knows none, which only costs time.
struct Trials {
  std::vector<wire::Trial> at_full_detail{}, over_budget{};
};

struct BlockOrder {
  StepRange steps;  // None, for a record that only saves ends.
  bool give_up_on_late_rows = false;
  bool is_last = false;
  bool can_widen = false;      // A block of more steps could be ordered instead.
  uint64_t tick_us = 0;        // Zero unless the clock cut these steps.
  std::string cut{};           // For the ledger, as is the next.
  uint64_t program_steps = 0;  // How many the schedule has counted by their end.
  uint32_t own_sum_steps = 1;  // Each of those stands for so many that the user expects.
  std::vector<Whereabouts> whereabouts{};  // To keep, in case this is the last block that is saved.
  Trials trials{};                         // As the last record left them.
  bool can_wait = false;                   // Only a hang closes it.
  bool is_for_a_stop = false;  // Only a stopping role hurries it, and the rings have all its rows.
  bool is_sealed_otherwise = false;  // So it leaves room for a later window.
  // If not zero, the steps up to there may be the job's last, and are saved singly beyond the pace.
  uint64_t last_moments_end = 0;
  bool has_crashed = false;  // They get the whole reserve, and no mere loan.
  double share_of_loan = 1;
  bool is_part_of_last = false;  // It has the same last resort.
  bool only_whole = false;  // It ends before its first gap, whose time another schedule may save.
  bool has_counts = true;   // Or else the budget has room only for the times.
  SilenceOrder silence{};
  std::string description{};                   // The run's, as a word of format/description.h.
  uint32_t most_detailed_steps = kBlockSteps;  // With more, it is a wide block.
  bool was_parted = false;  // Its last moments have been tried in a block of their own.
};

class BlockJob {
 public:
  struct Record {
    format::Manifest manifest;
    std::string body;
    uint64_t next_steps = kBlockSteps;  // How many the budget wants in the next block.
    Trials trials{};
    std::vector<uint64_t> regrids{};  // The steps in it that seem to be.

    uint64_t bytes() const;
  };
  // The tree could not do it, or rows that were thought to have arrived have not.
  struct Failure {};
  // Not even one window of all the steps fits the budget's pace. One of so many steps may.
  struct TooNarrow {
    uint64_t steps = 0;
  };
  // A block that can wait would take the room of the run's last.
  struct TooEarly {};
  // The first step would be a gap, which the order forbids.
  struct NotWhole {};
  // The answer to an order of no steps that is the last.
  struct LastCensus {
    wire::Census census;
  };
  using Next = std::variant<wire::Task, Record, Failure, TooNarrow, TooEarly, NotWhole, LastCensus>;

  // `ledger` is that of the trace so far, with the size of all its records.
  BlockJob(const format::Header& header, const format::Ledger& ledger, const BlockOrder& order);

  wire::Task start();
  // Takes the top node's answer to the last task.
  Next take(wire::Result result);

 private:
  Next follow(wire::Result result);
  Next take_census(wire::Census census, uint64_t launch);
  void find_room();
  Next take_summary(Summary summary);
  Next take_noise(const wire::Noise& noise);
  Next take_coding(const wire::Coded& coded);
  Next attempt(const Rung& rung);
  Next take_miss(RecordSize size);
  Next search_on();
  Next give_up();
  TooNarrow too_narrow() const;
  wire::Task encoding();
  wire::Task noise_measuring() const;
  bool is_coarsest() const { return fit_ ? fit_->at_least_detail() : is_wide(); }
  void add_wide_stalls(Record& record) const;
  void note_cost(uint64_t value_bytes, format::Manifest& manifest) const;
  std::vector<wire::Trial>& trials();
  BlockShape shape() const;
  bool is_wide() const { return order_.steps.count > order_.most_detailed_steps; }
  wire::Task start_shorter(uint64_t steps);
  wire::Task start_part(uint64_t steps);
  wire::Task census_taking();
  bool is_part() const { return order_.steps.count < whole_order_.steps.count; }
  // The rest of an order that is done in parts is ordered as one again.
  uint64_t next_steps(uint64_t wanted) const {
    return is_part() ? whole_order_.steps.count : wanted;
  }
  uint64_t follow_silent_hosts(wire::Census& census);
  void start_manifest();
  void count_program_steps();
  size_t note_gaps_and_ends(format::Gap::Cause cause_of_whole_steps);
  wire::Task task() const;
  uint64_t allowed_bytes() const;
  bool can_widen() const { return order_.can_widen && order_.steps.count < kMaxWideBlockSteps; }

  format::Header header_;
  format::Ledger ledger_before_;
  BlockOrder order_;
  BlockOrder whole_order_;  // With last moments, a wide or a long one may be done in parts.

  wire::Census census_;
  SilenceNews silence_news_;
  uint64_t launch_ = 0;  // That the census was of.
  format::Manifest manifest_;
  std::vector<format::StepTime> times_;
  format::BlockRoom room_;

  // The summary of the attempt at hand. Those that keep the same of their steps share one.
  struct Summarized {
    BlockShape shape;
    std::string packed, stored;
  };
  std::optional<Summarized> summary_;
  std::optional<Summary> wide_;         // With its stalls, which `summary_` then lacks.
  std::optional<Summary> full_detail_;  // Of single steps. Widened attempts take theirs from it.

  std::optional<RecordSize> first_miss_;  // Before the noise was measured.
  std::optional<BudgetFit> fit_;
  std::optional<Record> best_;  // The finest that has fitted.
};

}  // namespace laggard::tree
