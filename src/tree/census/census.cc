#include "tree/census/census.h"

#include <algorithm>
#include <array>

#include "format/manifest.h"
#include "format/origins.h"
#include "model/error.h"
#include "tree/census/count_census.h"
#include "tree/census/ends.h"
#include "tree/census/grouping.h"
#include "tree/census/interference.h"
#include "tree/census/opening.h"
#include "tree/census/region_census.h"
#include "tree/census/silences.h"
#include "tree/census/traffic_census.h"
#include "tree/merge.h"

namespace laggard::tree {
namespace {

// A row that is lost for good outweighs one that may yet come. But a ring is most likely full
// because of the wait for that one.
bool outweighs(format::Gap::Cause cause, format::Gap::Cause other) {
  // An end of unknown status comes just after a death.
  if (cause == format::Gap::PROCESS_ENDED)
    return other > format::Gap::PROCESS_DIED && other != cause;
  if (other == format::Gap::PROCESS_ENDED) return cause <= format::Gap::PROCESS_DIED;
  const auto [first, second] = std::minmax(cause, other);
  return first == format::Gap::RING_FULL && second == format::Gap::MISSING ? cause > other
                                                                           : cause < other;
}

// Notes why a step lacks a row.
// Returns whether that is now the step's cause, whose ranks are the only ones that it names.
bool add_lack(wire::Census::Step& step, format::Gap::Cause cause) {
  if (cause == format::Gap::UNKNOWN) return false;
  if (step.lack() == format::Gap::UNKNOWN || outweighs(cause, step.lack())) {
    step.set_lack(cause);
    step.clear_lacking();
  }
  return step.lack() == cause;
}

void add_length(wire::Census::Step& step, int64_t wall_ns) {
  if (wall_ns <= 0 || wall_ns > kMaxStepNs) return;
  step.set_shortest_ns(step.longest_ns() == 0 ? wall_ns : std::min(step.shortest_ns(), wall_ns));
  step.set_longest_ns(std::max(step.longest_ns(), wall_ns));
}

void add_age(wire::Census::Step& step, int64_t age_ns) {
  if (age_ns > 0 && (step.least_age_ns() == 0 || age_ns < step.least_age_ns()))
    step.set_least_age_ns(age_ns);
}

void add_start(wire::Census& census, int64_t ns) {
  if (!census.has_first_start_ns() || ns < census.first_start_ns()) census.set_first_start_ns(ns);
}

void join_step(wire::Census::Step& into, const wire::Census::Step& higher) {
  into.set_is_awaited(into.is_awaited() || higher.is_awaited());
  if (add_lack(into, higher.lack())) add_ranks(*into.mutable_lacking(), higher.lacking());
  if (!into.has_label() && higher.has_label()) into.set_label(higher.label());
  into.set_end_unix_ns(std::max(into.end_unix_ns(), higher.end_unix_ns()));
  into.set_end_ns(std::max(into.end_ns(), higher.end_ns()));
  into.set_since_open_ns(std::max(into.since_open_ns(), higher.since_open_ns()));
  add_age(into, higher.least_age_ns());
  into.set_unbalanced_calls(into.unbalanced_calls() + higher.unbalanced_calls());
  add_length(into, higher.shortest_ns());
  add_length(into, higher.longest_ns());
}

// Goes through a tile's rows, step by step.
class RowCount {
 public:
  explicit RowCount(const TileView& tile)
      : tile_(tile), regions_(tile.ranks.count), last_labels_(tile.ranks.count, 1) {}

  void count_step(uint64_t step, wire::Census::Step& found) {
    for (const RowRun& run : tile_.runs_of(step)) {
      if (run.slab) {
        add_fields(run, found);
        add_values(run);
        continue;
      }
      for (uint32_t place = run.places.first; place < run.places.end(); ++place) {
        const HeardProcess& process = tile_.processes[place];
        const format::Gap::Cause cause = process.why_no_row(step);
        if (cause == format::Gap::UNKNOWN) continue;
        if (cause == format::Gap::MISSING && step >= process.next_step) found.set_is_awaited(true);
        if (add_lack(found, cause))
          add_ranks(*found.mutable_lacking(), {tile_.ranks.first + place, 1});
      }
    }
  }

  std::vector<RankTotals> totals() const {
    std::vector<RankTotals> totals(tile_.ranks.count);
    for (size_t place = 0; place < totals.size(); ++place) {
      totals[place].resize(std::min<size_t>(regions_[place], sums_.size()));
      for (size_t region = 0; region < totals[place].size(); ++region) {
        totals[place][region] = static_cast<double>(sums_[region][place]);
      }
    }
    return totals;
  }

  // In ticks, a row's label is the number of steps that its process had marked.
  std::span<const int64_t> last_labels() const { return last_labels_; }
  int64_t highest_label() const { return highest_label_; }

 private:
  std::span<const int64_t> read(const RowRun& run, Field field) {
    const std::span<int64_t> values(column_.data(), run.places.count);
    run.slab.field(field).copy_to(values, run.first_row);
    return values;
  }

  void add_fields(const RowRun& run, wire::Census::Step& step) {
    const uint32_t first = run.places.first;
    std::ranges::copy(read(run, Field::kLabel), &last_labels_[first]);
    highest_label_ = std::max(
        highest_label_, std::ranges::max(std::span(last_labels_).subspan(first, run.places.count)));
    if (!step.has_label()) step.set_label(last_labels_[first]);
    for (uint32_t place = first; const int64_t regions : read(run, Field::kRegions)) {
      regions_[place] = std::max(regions_[place], regions);
      ++place;
    }
    const std::span<int64_t> walls(walls_.data(), run.places.count);
    run.slab.field(Field::kWallNs).copy_to(walls, run.first_row);
    auto wall = walls.begin();
    for (uint32_t place = first; const int64_t end_ns : read(run, Field::kEndUnixNs)) {
      const HeardProcess& process = tile_.processes[place++];
      const auto since_ns = static_cast<uint64_t>(end_ns) - process.opened_unix_ns;
      if (process.opened_ns)
        step.set_end_ns(
            std::max(step.end_ns(), static_cast<int64_t>(since_ns + *process.opened_ns)));
      step.set_end_unix_ns(std::max(step.end_unix_ns(), end_ns));
      step.set_since_open_ns(std::max(step.since_open_ns(), static_cast<int64_t>(since_ns)));
      add_age(step, std::max<int64_t>(static_cast<int64_t>(since_ns - *wall++), 1));
    }
    for (const int64_t wall_ns : walls) add_length(step, wall_ns);
    for (const int64_t calls : read(run, Field::kUnbalanced)) {
      step.set_unbalanced_calls(step.unbalanced_calls() + calls);
    }
  }

  void add_values(const RowRun& run) {
    constexpr size_t kRegionsAhead = 3;
    while (sums_.size() < run.slab.regions()) sums_.emplace_back(tile_.ranks.count);
    for (size_t region = 0; region < run.slab.regions(); ++region) {
      if (run.first_row == 0) run.slab.values(region + kRegionsAhead).prefetch();
      run.slab.values(region).add_to({&sums_[region][run.places.first], run.places.count},
                                     run.first_row);
    }
  }

  const TileView& tile_;
  std::vector<std::vector<int64_t>> sums_;  // By place in a rank's own table, and by rank.
  // For each rank.
  std::vector<int64_t> regions_;
  std::vector<int64_t> last_labels_;
  int64_t highest_label_ = 0;
  std::array<int64_t, kSlabRows> column_{}, walls_{};
};

void list_starts(const TileView& tile, wire::Census& census) {
  for (const HeardProcess& process : tile.processes) {
    if (process.opened_ns) add_start(census, *process.opened_ns);
    census.set_clock_error_ms(std::max(census.clock_error_ms(), process.clock_error_ms));
    if (!process.opened_ns && process.recorded > tile.steps.first) census.set_some_lack_clock(true);
    if (process.opened_unix_ns != 0)
      add_opening(census, process.opened_unix_ns, process.opened_unix_ns);
    if (process.state != wire::Rows::RUNNING && process.recorded < tile.steps.end())
      census.set_some_gone(true);
  }
}

}  // namespace

wire::Census take_census(const wire::Task& task, const TileView& tile) {
  wire::Census census;
  RowCount count(tile);
  for (uint64_t step = tile.steps.first; step < tile.steps.end(); ++step) {
    count.count_step(step, *census.add_steps());
  }
  std::vector<RankTotals> totals = count.totals();
  take_counts(tile, totals, census);
  list_regions(tile, totals, census);
  list_cohorts(tile, totals,
               task.block().tick_us() != 0 ? count.last_labels() : std::span<const int64_t>(),
               census);
  list_starts(tile, census);
  *census.mutable_ends() = list_ends(task, tile);
  list_traffic(task, tile, census);
  list_silences(tile, census);
  if (task.block().tick_us() != 0) census.set_most_marked_steps(count.highest_label());
  list_interference(tile, task.block().tick_us() != 0, census);
  if (task.census().with_placement()) {
    format::HostList hosts;
    for (const HeardProcess& process : tile.processes)
      hosts.add(process.host ? *process.host : "", 1);
    *census.mutable_placement() = std::move(hosts.placement);
    for (uint32_t rank = tile.ranks.first; const HeardProcess& process : tile.processes)
      format::add_origin(*census.mutable_origins(), Origin::unpacked(process.observed().origin()),
                         rank++);
  }
  return census;
}

wire::Census join_censuses(const wire::Task& task, std::span<const wire::Result> children) {
  const uint64_t steps = steps_of(task).count;
  const uint32_t ranks = task.header().ranks();
  wire::Census joined;
  format::HostList hosts;
  for (const wire::Result& child : children) {
    const wire::Census& part = child.census();
    if (static_cast<uint64_t>(part.steps_size()) != steps) throw Error("a census has wrong steps");
    for (int i = 0; i < part.steps_size(); ++i) {
      join_step(i < joined.steps_size() ? *joined.mutable_steps(i) : *joined.add_steps(),
                part.steps(i));
    }
    join_regions(joined, part);
    join_counts(joined, part);
    join_cohorts(joined, part, ranks);
    join_interference(joined, part, ranks);
    join_silences(joined, part, ranks);
    joined.mutable_traffic()->append(part.traffic());
    join_ends(*joined.mutable_ends(), part.ends(), ranks);
    if (part.has_first_opened_ns())
      add_opening(joined, part.first_opened_ns(), part.last_opened_ns());
    joined.set_most_marked_steps(std::max(joined.most_marked_steps(), part.most_marked_steps()));
    if (part.has_first_start_ns()) add_start(joined, part.first_start_ns());
    joined.set_clock_error_ms(std::max(joined.clock_error_ms(), part.clock_error_ms()));
    if (part.some_lack_clock()) joined.set_some_lack_clock(true);
    if (part.some_gone()) joined.set_some_gone(true);
    if (part.has_origins()) format::join_origins(*joined.mutable_origins(), part.origins());
    const format::Placement& more = part.placement();
    for (int i = 0; i < more.hosts_size(); ++i) {
      if (i >= more.counts_size() || more.hosts(i) >= static_cast<uint32_t>(more.names_size()))
        throw Error("a child's list of hosts is invalid");
      hosts.add(more.names(more.hosts(i)), more.counts(i));
    }
  }
  *joined.mutable_placement() = std::move(hosts.placement);
  return joined;
}

}  // namespace laggard::tree
