// Builds a trace from grids in memory with the real summary and codec, for tests and fuzzers.
// One thread at a time.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "format/record.h"
#include "format/trace.pb.h"
#include "format/traffic.pb.h"
#include "model/block_shape.h"
#include "model/grid.h"
#include "query/trace.h"

namespace laggard::query {

struct BlockOptions {
  uint32_t window_steps = 1;
  uint32_t region_error_ppm = 100'000;  // Zero for none.
  bool step_lists = true;
  bool work_steps = false;
  std::vector<StepRange> gaps{};  // In the run's step numbers. The grid's planes there are ignored.
  int64_t tick_ns = 0;            // Unless zero, the clock cut these steps.
  // For each plane. If empty, each step takes one tick, or else one second.
  std::vector<int64_t> wall_ns{};
  std::vector<Calls> calls{};                // For each region, the same in every block.
  bool scheduler_read = false;               // Implied by `interference`.
  std::vector<Interference> interference{};  // In the run's step numbers, each inside one block.
  uint32_t tracer_burst_us = 0;
  std::vector<std::string> count_names{};
  Grid counts{};  // By step, count and rank, with the same planes as the times.
};

struct RunOptions {
  bool has_clock = true;
  bool has_hosts = true;
  // For a later job of a campaign, these are added to its start and its labels.
  int64_t later_ms = 0;
  int64_t later_labels = 0;
};

// Unless their lengths are given, step n ends at kStartUnixMs + 1000 n and has the label
// kFirstLabel + n. Rank r runs on the host "host" followed by r / ranks_per_host.
class TraceBuilder {
 public:
  static constexpr int64_t kStartUnixMs = 1'800'000'000'000;
  static constexpr int64_t kFirstLabel = 1000;

  explicit TraceBuilder(Tiling tiling, uint32_t ranks_per_host = 32, RunOptions options = {});

  // These two are stored with the next block. The groups must cover all ranks.
  TraceBuilder& set_groups(const std::vector<Group>& groups, uint32_t threads = 1,
                           uint32_t cores = 0);
  TraceBuilder& depart(const Departure& departure, const Endings& endings = {});
  // Of all ranks, in their order. It is stored with the next record.
  TraceBuilder& set_traffic(const std::vector<format::OwnTraffic>& ranks);
  TraceBuilder& note_hang(const std::vector<Tail>& tails);
  TraceBuilder& add_alert(const format::Alert& alert);

  // `steps` has a plane for each step, all ranks, and `regions`. It is cut into blocks of 64, or
  // of one window if windows are wider; those cannot have step lists.
  TraceBuilder& add_steps(const std::vector<Region>& regions, const Grid& steps,
                          const BlockOptions& options = {});
  TraceBuilder& add_gap(uint64_t steps, format::Gap::Cause cause = format::Gap::RING_FULL,
                        RankRange missing = {});
  // Spends the budget: the run's remaining `steps` are a gap once it ends.
  TraceBuilder& exhaust(uint64_t steps);
  TraceBuilder& end(format::End::How how = format::End::FINISHED,
                    const std::vector<Whereabouts>& whereabouts = {});

  void flip_bit(size_t byte) { bytes_->at(byte) ^= 1; }

  // The contents of a .lag file.
  const std::string& bytes() const { return *bytes_; }
  void write(const std::filesystem::path& path) const;
  // A live view: after more is added, refresh() finds it.
  Trace open() const;

 private:
  void add_block(const std::vector<Region>& regions, const Grid& steps, Range<size_t> planes,
                 const BlockOptions& options);
  format::Placement placement() const;
  void append(format::Manifest& manifest, std::string_view body = {});

  format::Header header_;
  uint32_t ranks_per_host_;
  RunOptions run_;
  format::Ledger ledger_;
  format::Block next_block_;  // What the next block is to say about processes.
  std::string next_traffic_;
  int64_t elapsed_ns_ = 0;
  std::map<std::string, uint64_t> calls_;
  std::optional<format::RecordHeader> previous_;
  std::shared_ptr<std::string> bytes_ = std::make_shared<std::string>();
};

}  // namespace laggard::query
