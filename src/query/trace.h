// What a run's manifests say: its regions, hosts, windows, gaps and blocks. Opening reads no body;
// query/block_reader.h reads those. Const methods may run on several threads at once. Copies are
// independent and share their blocks, so a server refreshes a copy while others read the original.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/log_source.h"
#include "format/step_times.h"
#include "format/trace.pb.h"
#include "model/block_shape.h"
#include "model/process_facts.h"
#include "query/earlier_samples.h"
#include "query/gap.h"
#include "query/processes.h"

namespace laggard::query {

inline constexpr size_t kMostCounts = 4 * kMaxBlockCounts;

// A saved window or a gap. Together they cover every step once, in order.
struct Window {
  StepRange steps;
  std::shared_ptr<const Gap> gap;  // Null if saved; the rest is for saved windows.
  uint32_t block = 0;              // Its place in Trace::block().
  uint32_t plane = 0;              // Its plane in that block's windows, tallies and grids.
  uint32_t step_plane = 0;         // Its first step's plane among that block's saved steps.

  bool saved() const { return gap == nullptr; }
};

using format::StepTime;

// What ends a step: the application, or the clock. Where the clock does, a step is one tick.
enum class Cut { kSteps, kClock };

// The least among the ranks that entered a region, in a block's steps, give or take a second.
struct Calls {
  uint64_t fewest = 0;  // Zero if unknown.
  int64_t shortest_ns = 0;
};

// A block that saves at least one window.
struct Block {
  struct Section {
    uint64_t offset = 0;
    uint32_t bytes = 0;
    uint64_t checksum = 0;
  };

  uint64_t record = 0;
  uint32_t format_version = 0;
  BlockShape shape;               // With the block's own region table.
  std::vector<uint32_t> columns;  // The trace's column for each of shape.regions.
  std::vector<uint32_t> counts;   // The place in Trace::counts() of each of shape.counts.
  std::vector<StepTime> times;    // For each saved step.
  uint64_t unbalanced_calls = 0;
  uint64_t stored_bytes = 0;
  uint64_t full_detail_bytes = 0;  // Zero if nothing was given up.
  std::vector<Section> sections;
  int64_t tick_ns = 0;       // Zero unless the clock cut the steps.
  std::vector<Calls> calls;  // For each of shape.regions. Empty if unknown.
  // The most that the tracer may have taken from one core: from the run's start to the end of this
  // block, and at a stretch during it. A delay up to the latter may be its own doing. Zero if
  // unknown.
  int64_t tracer_ns = 0;
  int64_t tracer_burst_ns = 0;
  bool scheduler_read = false;  // Unless so, nothing is known of interference.
  std::vector<Interference> interference;
  bool more_counts = false;        // The ranks named more than it has room for.
  bool more_interference = false;  // Milder intervals were left out.

  Cut cut() const { return tick_ns == 0 ? Cut::kSteps : Cut::kClock; }
  // From its first saved step to its last.
  StepRange steps() const;
  // The stored window in that plane, but for its `block`.
  Window window(size_t plane) const;
  // The same for the one that holds a saved step.
  Window window_of_step(size_t step_plane) const;
  // Whether the layer of work steps has one of the trace's columns.
  bool has_steps_of(size_t column) const;
  // The stored window that `window` is, or in Trace::by_step() a part of.
  Window whole(const Window& window) const;
  // The place in shape.regions of one of the trace's columns. Empty if that reads as zero here.
  std::optional<size_t> region_of(size_t column) const;
  // The same in shape.counts, for one of the trace's counts.
  std::optional<size_t> count_of(size_t count) const;
  // Whether its last two regions are sums of all that it does not name.
  bool folds() const;
  // Whether that column's time, if it has any, is part of those sums.
  bool may_have_folded(size_t column) const { return folds() && !region_of(column); }
  // Whether that count is unknown here, and not just zero.
  bool may_lack_count(size_t count) const { return more_counts && !count_of(count); }
};

class Trace {
 public:
  // Throws Error if the source holds no run, or one that this version cannot read.
  explicit Trace(std::shared_ptr<format::LogSource> source);
  static Trace open_file(const std::filesystem::path& path);

  // Takes in what was saved since, and returns whether there was any. Columns, blocks and windows
  // keep their places; only a gap at the very end may grow.
  bool refresh();

  // A copy for query/values.h and the exports, in which each of `steps` is a window or a gap of its
  // own. Their values are then those of decode_steps(). Throws Error if they are too
  // many.
  Trace by_step(StepRange steps) const;

  const format::Header& header() const { return header_; }
  // That of its newest record.
  uint32_t format_version() const { return format_version_; }
  // Whether its steps' times are real. If not, they are zero.
  bool has_clock() const { return !header_.no_clock(); }
  // From the run's start to the end of its last saved step.
  int64_t elapsed_ns() const { return blocks_.empty() ? 0 : blocks_.back()->times.back().end_ns; }
  // The same, with a gap in which the run ended.
  int64_t length_ns() const {
    const bool ends_in_gap = !windows_.empty() && !windows_.back().saved();
    return std::max(elapsed_ns(), ends_in_gap ? ended_after_ns_ : 0);
  }
  // The most that the tracer may have taken from one core in that time. Zero if unknown.
  int64_t tracer_ns() const { return blocks_.empty() ? 0 : blocks_.back()->tracer_ns; }
  uint32_t ranks() const { return header_.ranks(); }
  Tiling tiling() const;
  uint64_t steps() const { return windows_.empty() ? 0 : windows_.back().steps.end(); }
  uint64_t stored_bytes() const { return stored_bytes_; }
  // Empty while the run is live, and for one that was killed and never closed.
  const std::optional<format::End>& end() const { return end_; }
  bool ended() const { return end_.has_value(); }
  // "finished", "interrupted", "closed" or "unfinished".
  std::string_view state() const;
  // Whether the budget is spent, so that all later steps are a gap.
  bool exhausted() const { return exhausted_; }
  // Whether some ranks' ticks were cut by their hosts' calendars, and not by the run's clock.
  bool rests_on_calendars() const { return rests_on_calendars_; }
  const format::Origins& origins() const { return origins_; }
  // Zero unless hosts' readings of that clock were unusually far apart. See model/schedule.h.
  uint32_t clock_error_ms() const { return clock_error_ms_; }
  // One sentence for each flaw found outside the blocks' bodies.
  std::vector<std::string> damage() const;

  // The columns: all blocks' regions, in order of first appearance.
  const std::vector<Region>& regions() const { return regions_; }
  std::vector<size_t> columns_of_kind(RegionKind kind) const;
  std::optional<size_t> column_of(std::string_view name) const;
  // The names of all blocks' counts, in order of first appearance.
  const std::vector<std::string>& counts() const { return counts_; }
  // Whether the ranks named too many, so that some are missing, or unknown in some blocks.
  bool lacks_counts() const { return lacks_counts_; }
  // Whether a block with some of these steps may have summed that column with others.
  bool may_have_folded(size_t column, StepRange steps) const;
  // Whether a region's kind was settled otherwise after that block, whose stored total work is then
  // of other regions than the trace's.
  bool has_outdated_totals(size_t block) const;
  bool has_unstated_errors() const {
    return std::ranges::count(regions(), kUnstatedErrorNs, &Region::sampling_error_ns) > 0;
  }
  bool has_sampled_regions() const { return std::ranges::any_of(regions(), &Region::is_sampled); }
  const Hosts& hosts() const { return processes_.hosts(); }
  // The column of that region's parent. Following parents always ends.
  std::optional<size_t> parent_of(size_t column) const;

  // In order of their lowest ranks. Each rank is in exactly one; an ordinary run has a single one.
  const std::vector<Group>& groups() const { return processes_.groups().all(); }
  // Changes whenever they do, as they may while a run is live.
  uint32_t groups_digest() const { return processes_.groups_digest(); }
  // A place in groups().
  size_t group_of(uint32_t rank) const { return processes_.groups().place_of(rank); }
  uint32_t threads_of(uint32_t rank) const { return processes_.groups().threads_of(rank); }
  uint32_t cores_of(uint32_t rank) const { return processes_.groups().cores_of(rank); }
  const Presence& presence() const { return processes_.presence(); }
  // The ranks that finished or died before the run's last step, in order of step.
  const std::vector<Departure>& departures() const { return presence().departures(); }
  // When and where ranks died, in order of time, and their time after their last steps. Empty
  // before format 4.
  const Endings& endings() const { return processes_.endings(); }
  const std::vector<Tail>& hang_note() const { return processes_.hang_note(); }
  // What the user was told while the job ran.
  const format::Alerts& alerts() const { return processes_.alerts(); }
  // How many of a group's ranks, or of all, had not left before that step. At least one.
  uint32_t running_ranks(uint64_t step, std::optional<size_t> group = {}) const;
  // The same for any ranks, which may all have left.
  uint32_t running_among(const std::vector<RankRange>& ranks, uint64_t step) const;
  // Each of the two in the average one of those of some steps in which any of them ran.
  double mean_running(StepRange steps, std::optional<size_t> group = {}) const;
  double mean_running_among(const std::vector<RankRange>& ranks, StepRange steps) const;
  // The step before which the last of these ranks left, or else steps().
  uint64_t end_of(const std::vector<RankRange>& ranks) const;
  // Where the processes were at the end of a run that did not finish.
  const std::vector<Whereabouts>& whereabouts() const { return processes_.whereabouts(); }
  // Where they were when the last block was saved, if the run hung then.
  const std::vector<Whereabouts>& whereabouts_at_last_block() const {
    return processes_.at_last_block();
  }

  std::span<const Window> windows() const { return windows_; }
  // Those that overlap `steps`, whole.
  std::span<const Window> windows(StepRange steps) const;
  // Their steps. A gap at either end stays cut.
  StepRange whole_windows(StepRange steps) const;
  // One for each step of a saved window.
  std::span<const StepTime> times(const Window& window) const;
  // `step` must be saved.
  const StepTime& time_of(uint64_t step) const {
    const Window& window = windows({step, 1})[0];
    return times(window)[step - window.steps.first];
  }

  // When these steps ran, in nanoseconds since the run's start. The steps of gaps share the time
  // between saved ones evenly. Empty without a clock, and for a gap that no saved step follows.
  std::optional<Range<int64_t>> when(StepRange steps) const;

  size_t block_count() const { return blocks_.size(); }
  const Block& block(size_t index) const { return *blocks_[index]; }
  // The places of the blocks that have a window overlapping `steps`.
  Range<size_t> blocks(StepRange steps) const;

  const std::shared_ptr<format::LogSource>& source() const { return source_; }
  // Of all the records that it has taken in.
  const std::vector<std::shared_ptr<const format::RecordHead>>& heads() const { return heads_; }

 private:
  void take(const format::RecordHead& head);
  void take_block(const format::RecordHead& head, const format::Manifest& manifest,
                  bool records_lost);
  std::vector<StepTime> read_times(const format::Manifest& manifest, const BlockShape& shape) const;
  void take_calls(const format::Block& manifest, Block& block);
  std::optional<Range<int64_t>> span_of(uint64_t step) const;
  void bound_errors(const Block& latest);
  void add_gap(uint64_t end_step, Gap gap);
  std::vector<uint32_t> add_columns(const SharedRegions& regions);
  // Past kMostCounts, a count gets that number, which no reader asks for.
  uint32_t add_count(const std::string& name);

  std::shared_ptr<format::LogSource> source_;
  std::vector<std::shared_ptr<const format::RecordHead>> heads_;
  uint64_t next_record_ = 0;
  format::Header header_;
  uint32_t format_version_ = 0;
  bool may_have_earlier_samples_ = false;  // A release before 1.4 began the run.
  uint64_t stored_bytes_ = 0;
  std::optional<format::End> end_;
  int64_t ended_after_ns_ = 0;
  bool exhausted_ = false;
  bool rests_on_calendars_ = false;
  format::Origins origins_;
  uint32_t clock_error_ms_ = 0;
  std::vector<Region> regions_;
  std::map<std::string, size_t, std::less<>> columns_;  // By name.
  std::vector<std::string> counts_;
  bool lacks_counts_ = false;
  std::string last_table_;  // The stored regions of the last block, which the next usually shares.
  std::vector<uint64_t> calls_so_far_;  // For each column.
  Processes processes_;
  std::vector<Window> windows_;
  std::vector<std::shared_ptr<const Block>> blocks_;
};

}  // namespace laggard::query
