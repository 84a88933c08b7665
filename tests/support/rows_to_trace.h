// Takes processes' rows through the tree's real tasks into a trace, with no network. One thread.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "format/record.h"
#include "model/life.h"
#include "query/trace.h"
#include "tree/leaf/tile_buffer.h"
#include "tree/root/block_job.h"

namespace laggard::testing {

struct FakeProcess {
  tree::RegionTable regions;
  // Nanoseconds, by step and place in `regions`.
  std::function<int64_t(uint64_t step, size_t place)> ns;
  tree::wire::Observation observation{};
  std::optional<uint64_t> finishes_after{};
  bool marks_steps = true;
  int64_t step_ns = 250'000'000;
  int64_t clock_error_ns = 0;  // Of its host's calendar.
  uint64_t paused_step = 0;    // It is longer by `pause_ns`.
  int64_t pause_ns = 0;
  std::string host{};
  // With `finishes_after`. If it has a place in `regions`, it dies there instead.
  std::optional<uint32_t> dies_in{};
  LifeEnd end{};
};

// Tiles have four ranks.
class RowsToTrace {
 public:
  explicit RowsToTrace(std::vector<FakeProcess> processes, uint64_t budget_bytes = 1'000'000'000,
                       uint64_t expected_steps = 0);

  // Orders a block from the next step on, and saves its record if it gives one.
  tree::BlockJob::Next add_block(uint64_t steps, tree::BlockOrder order = {});
  query::Trace open() const;

  std::vector<FakeProcess> processes;

 private:
  tree::wire::Result answer(tree::wire::Task task, TreeNode node) const;
  tree::TileView view(RankRange ranks, StepRange steps) const;
  void append(const format::Manifest& manifest, std::string_view body = {});

  format::Header header_;
  format::Ledger ledger_;
  std::optional<format::RecordHeader> previous_;
  std::shared_ptr<std::string> bytes_ = std::make_shared<std::string>();
};

}  // namespace laggard::testing
