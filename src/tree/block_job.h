// The root's way from some steps to one record: a census, then a summary and an encoding for each
// rung of the budget's ladder until one fits. It only turns results into tasks. One thread at a
// time.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "format/budget.h"
#include "format/step_times.h"
#include "model/process_facts.h"
#include "model/range.h"
#include "tree/tree.pb.h"

namespace laggard::tree {

struct BlockOrder {
  StepRange steps;
  bool give_up_on_late_rows = false;
  bool is_last = false;
  bool can_widen = false;                  // A block of more steps could be ordered instead.
  uint64_t tick_us = 0;                    // Zero unless the clock cut these steps.
  std::string cut{};                       // For the ledger.
  std::vector<Whereabouts> whereabouts{};  // To keep, in case this is the last block that is saved.
};

class BlockJob {
 public:
  struct Record {
    format::Manifest manifest;
    std::string body;
    uint64_t next_steps = kBlockSteps;  // How many the budget wants in the next block.

    uint64_t bytes() const;
  };
  // The tree could not do it, or rows that were thought to have arrived have not.
  struct Failure {};
  // Not even one window of all the steps fits the budget's pace. One of so many steps may.
  struct TooNarrow {
    uint64_t steps = 0;
  };
  using Next = std::variant<wire::Task, Record, Failure, TooNarrow>;

  // `ledger` is that of the trace so far, with the size of all its records.
  BlockJob(const format::Header& header, const format::Ledger& ledger, const BlockOrder& order);

  wire::Task start();
  // Takes the top node's answer to the last task.
  Next take(wire::Result result);

 private:
  Next take_census(wire::Census census, uint64_t launch);
  Next take_summary(const std::string& packed);
  Next take_coding(const wire::Coded& coded);
  Next attempt(size_t rung);
  Next try_coarser(uint64_t bytes);
  wire::Task encoding() const;
  wire::Task start_shorter(uint64_t steps);
  void start_manifest();
  wire::Task task() const;
  uint64_t allowed_bytes() const;
  bool can_widen() const { return order_.can_widen && order_.steps.count < kMaxWideBlockSteps; }

  const format::Header header_;
  const format::Ledger ledger_before_;
  BlockOrder order_;

  wire::Census census_;
  format::Manifest manifest_;
  std::vector<format::StepTime> times_;
  format::BlockRoom room_;
  std::vector<format::Rung> ladder_;
  size_t rung_ = 0;
  std::string stored_summary_;
  std::string packed_summary_;
};

}  // namespace laggard::tree
