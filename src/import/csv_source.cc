#include "import/formats.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "import/csv_counts.h"
#include "import/csv_restarts.h"
#include "import/csv_table.h"
#include "import/csv_ticks.h"
#include "import/csv_totals.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

constexpr size_t kRanksShown = 4;
constexpr size_t kMostNamed = kMaxRegions - 2;  // Beside the two that others are folded into.

int64_t label_of(const CsvTiming& timing) { return timing.label; }
uint32_t rank_of(const CsvTiming& timing) { return timing.rank; }

auto place_of(const CsvTiming& timing) {
  return std::tuple<int64_t, uint32_t, uint32_t>(timing.label, timing.rank, timing.region);
}

void tell_of_reading(const CsvTable& table, const ReplayOptions& options) {
  const CsvHeader& header = table.header;
  if (!header.places[kStep] && !header.is_chosen[kStep])
    options.tell("no column is named step, so the times are totals and the trace has one step");
  if (table.epochs_counted_on > 0) {
    options.tell(fmt::format(
        "the steps start again with the column '{}', so they count on through its {} values",
        printable(header.cells[*header.places[kEpoch]]), table.epochs_counted_on));
  }
}

// Two rows of one step, rank and region are calls, unless something else may tell them apart.
void check_are_calls(std::string_view text, const CsvTable& table, const Restarts& restarts,
                     const CsvTiming& first, const CsvTiming& second,
                     const ReplayOptions& options) {
  const CsvHeader& header = table.header;
  const auto refuse = [&](const std::string& doubt, std::string_view remedy,
                          std::string_view role) {
    throw Error(
        "lines {} and {} have the same {}rank and region, and {}, so they may not be calls; {}, "
        "or add them all up with --column {}=",
        +first.line, +second.line, header.places[kStep] ? "step, " : "", doubt, remedy, role);
  };
  const auto refuse_for_lack_of = [&](const std::string& doubt, std::string_view role) {
    const std::string name = printable(column_of_passes(text, header, first.line, second.line));
    refuse(doubt,
           name.empty()
               ? fmt::format("add a column '{}'", role)
               : fmt::format("give --column {0}='{1}' if the column '{1}' is the {0}", role, name),
           role);
  };
  if (!header.text_places.empty() && options.timer_columns.empty()) {
    throw Error(
        "lines {0} and {1} have the same step and rank, so the column '{2}' may name their "
        "regions; give --column region='{2}' if it does, and else --ignore-columns",
        +first.line, +second.line, printable(header.cells[header.text_places[0]]));
  }
  if (!table.several_threads.empty()) {
    refuse(fmt::format("the column '{}' varies", printable(table.several_threads)),
           "keep the rows of one", "thread");
  }
  if (table.has_rank_on_two_hosts) {
    refuse(fmt::format("a rank has several hosts in the column '{}'",
                       printable(header.cells[header.places[kHost].value_or(0)])),
           "number the ranks through all hosts", "host");
  }
  if (header.exported()) {
    throw Error(
        "lines {} and {} hold the same window of an exported trace; delete the rows that repeat",
        +first.line, +second.line);
  }
  if (!header.places[kStep] && !header.is_chosen[kStep])
    refuse_for_lack_of("no column is named step", "step");
  const auto told_to_add = [&](Role role) {
    return header.is_chosen[role] && !header.places[role];
  };
  if (options.times == "running" && !told_to_add(kThread))
    refuse("their times are running totals", "keep only the last if they show one timer", "thread");
  if (!told_to_add(kEpoch) && !told_to_add(kThread) && restarts.lie_between(first, second)) {
    refuse_for_lack_of(fmt::format("the column '{}' starts again between them",
                                   printable(header.cells[*header.places[kStep]])),
                       "epoch");
  }
}

// Holds only the file's rows, so a sparse file takes little memory.
class CsvSource final : public Source {
 public:
  CsvSource(std::string_view text, CsvTable table, const ReplayOptions& options)
      : Source(0, 0, with_chosen_waits(table.regions, options)),
        timings_(std::move(table.timings)) {
    tell_of_reading(table, options);
    add_up_calls(text, table, options);
    remove_totals(table, options, regions_, timings_);
    if (regions_.size() > kMaxRegions) fold_regions(options);
    ranks_in_file = number_ranks(options);
    take_hosts(table, options);
    lay_out_windows(table.windows, options);
    note_finishes(table.finishing_labels);
    note_deaths(table.dead_ranks, options);
    find_largest_share();
    tell_of_absent_rows(options);
  }

  bool has_step(uint64_t step) const override { return !window_of(step).timings.empty(); }

  int64_t label(uint64_t step) const override {
    const Window& window = window_of(step);
    return window.label + static_cast<int64_t>(step - window.steps.first);
  }

  void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const override {
    std::fill_n(rows.begin(), ranks.count * regions_.size(), 0);
    const Window& window = window_of(step);
    const auto start_of = [&](uint32_t rank) {
      return std::ranges::lower_bound(window.timings, rank, {}, rank_of);
    };
    // Even shares, which add up to the window's value exactly.
    const uint64_t place = step - window.steps.first;
    for (const CsvTiming& timing : std::span(start_of(ranks.first), start_of(ranks.end()))) {
      const auto ns = static_cast<int64_t>(timing.ns);
      const uint64_t shares = steps_run(window, timing.rank);
      if (place >= shares) continue;
      rows[(rank_of(timing) - ranks.first) * regions_.size() + timing.region] =
          shares == 1 ? ns : static_cast<int64_t>((ns + place) / shares);
    }
  }

 private:
  // One of the file's steps or, in an exported trace, a widened window or a gap.
  struct Window {
    StepRange steps;
    int64_t label;
    std::span<const CsvTiming> timings;  // By rank and region. None in a gap.
  };

  const Window& window_of(uint64_t step) const {
    return *std::ranges::upper_bound(windows_, step, {},
                                     [](const Window& of) { return of.steps.end(); });
  }

  // At least one.
  uint64_t steps_run(const Window& window, uint32_t rank) const {
    if (window.steps.count == 1 || steps_of_rank_.empty()) return window.steps.count;
    return std::max<uint64_t>(window.steps.within({0, steps_of_rank_[rank]}).count, 1);
  }

  void find_largest_share() {
    for (const Window& window : windows_) {
      for (const CsvTiming& timing : window.timings) {
        const double ns = timing.ns / static_cast<double>(steps_run(window, timing.rank));
        if (ns > kMaxStepNs) {
          throw Error("line {}: that step's calls together pass the limit of 39 hours",
                      +timing.line);
        }
        largest_ns_ = std::max(largest_ns_, static_cast<int64_t>(std::ceil(ns)));
      }
    }
  }

  // Leaves one row for each step, rank and region, in that order. `before_adding` sees each pair.
  void add_up_rows(const auto& before_adding) {
    if (!std::ranges::is_sorted(timings_, {}, place_of))
      std::ranges::stable_sort(timings_, {}, place_of);
    size_t kept = 0;
    for (const CsvTiming& timing : timings_) {
      if (kept == 0 || place_of(timing) != place_of(timings_[kept - 1])) {
        timings_[kept++] = timing;
        continue;
      }
      CsvTiming& sum = timings_[kept - 1];
      before_adding(sum, timing);
      sum.ns += timing.ns;
    }
    timings_.resize(kept);
  }

  void add_up_calls(std::string_view text, const CsvTable& table, const ReplayOptions& options) {
    const size_t rows = timings_.size();
    const Restarts restarts(timings_);
    std::string example;
    add_up_rows([&](const CsvTiming& first, const CsvTiming& second) {
      check_are_calls(text, table, restarts, first, second, options);
      if (example.empty()) example = fmt::format("lines {} and {}", +first.line, +second.line);
    });
    if (example.empty()) return;
    options.tell(
        fmt::format("adding up rows with the same step, rank and region as calls, such as {}: {} "
                    "rows give {} times",
                    example, rows, timings_.size()));
  }

  // An export may have more regions than a process can record. As in a block, those with the
  // largest values keep their names.
  void fold_regions(const ReplayOptions& options) {
    std::vector<double> most_ns(regions_.size());
    for (const CsvTiming& row : timings_)
      most_ns[row.region] = std::max(most_ns[row.region], row.ns);
    std::vector<size_t> named = filtered(indexes(regions_.size()), [&](size_t of) {
      return regions_[of].name != kOtherWork && regions_[of].name != kOtherWaits;
    });
    std::ranges::stable_sort(named, std::greater{}, [&](size_t of) { return most_ns[of]; });
    options.tell(fmt::format(
        "a process can record only {} regions, so the {} smallest are added to '{}' and '{}'",
        kMaxRegions, named.size() - kMostNamed, kOtherWork, kOtherWaits));
    named.resize(kMostNamed);
    std::ranges::sort(named);

    std::vector<size_t> places = mapped(regions_, [](const Region& of) {
      return kMostNamed + (of.kind == RegionKind::kWait ? 1 : 0);
    });
    for (size_t place = 0; place < named.size(); ++place) places[named[place]] = place;
    regions_ = mapped(named, [&](size_t of) { return regions_[of]; });
    regions_.push_back({std::string(kOtherWork)});
    regions_.push_back({std::string(kOtherWaits), RegionKind::kWait});
    for (CsvTiming& timing : timings_) timing.region = places[timing.region];
    add_up_rows([](const CsvTiming&, const CsvTiming&) {});
  }

  // Closes the holes, since an idle rank that never existed would lower every mean. Returns the
  // file's number for each rank.
  std::vector<uint32_t> number_ranks(const ReplayOptions& options) {
    std::vector<uint32_t> new_rank(rank_of(std::ranges::max(timings_, {}, rank_of)) + 1);
    for (const CsvTiming& timing : timings_) new_rank[timing.rank] = 1;
    std::vector<uint32_t> in_file;
    for (uint32_t rank = 0; rank < new_rank.size(); ++rank) {
      if (std::exchange(new_rank[rank], in_file.size()) != 0) in_file.push_back(rank);
    }
    ranks_ = in_file.size();
    if (ranks_ == new_rank.size()) return in_file;
    for (CsvTiming& timing : timings_) timing.rank = new_rank[timing.rank];
    std::vector<std::string> changes;
    for (uint32_t rank = 0; rank < ranks_; ++rank) {
      if (in_file[rank] != rank && (changes.size() < kRanksShown || rank + 1 == ranks_))
        changes.push_back(fmt::format("{} is {}", in_file[rank], rank));
    }
    options.tell(fmt::format(
        "only {} of the ranks 0-{} have rows, so the trace numbers those in order from 0: rank {}",
        ranks_, in_file.back(), fmt::join(changes, ", ")));
    return in_file;
  }

  void take_hosts(const CsvTable& table, const ReplayOptions& options) {
    if (table.hosts.names().empty() && table.doubt_on_hosts.empty()) return;
    std::string doubt = table.doubt_on_hosts;
    query::Hosts named = {table.hosts.names(), {}};
    for (const uint32_t rank : ranks_in_file) {
      const auto found = table.host_of_rank.find(rank);
      if (found == table.host_of_rank.end()) {
        if (doubt.empty()) doubt = fmt::format("rank {} has no host", rank);
        break;
      }
      named.of_rank.push_back(found->second);
    }
    if (!doubt.empty()) return options.tell(doubt + ", so no hosts are taken from this file");
    hosts = std::move(named);
  }

  void lay_out_windows(std::map<int64_t, CsvWindow> windows, const ReplayOptions& options) {
    for (auto at = timings_.begin(); at != timings_.end();
         at = std::ranges::upper_bound(at, timings_.end(), label_of(*at), {}, label_of)) {
      windows.try_emplace(windows.end(), label_of(*at));
    }
    uint64_t widened_steps = 0;
    for (const auto& [label, window] : windows) {
      if (!windows_.empty() && label <= this->label(steps() - 1))
        throw Error("step {} lies inside the window that starts at {}", label,
                    windows_.back().label);
      const auto timings = std::span(std::ranges::lower_bound(timings_, label, {}, label_of),
                                     std::ranges::upper_bound(timings_, label, {}, label_of));
      windows_.push_back({{steps_, window.steps}, label, timings});
      steps_ += window.steps;
      if (window.steps > 1 && !timings.empty()) widened_steps += window.steps;
    }
    if (widened_steps == 0) return;
    options.tell(fmt::format(
        "{} steps lie in widened windows; each gets an even share, so only the windows' sums are "
        "the run's own",
        widened_steps));
  }

  void note_finishes(const std::unordered_map<uint32_t, int64_t>& labels) {
    if (labels.empty()) return;
    steps_of_rank_ = mapped(ranks_in_file, [&](uint32_t rank) {
      const auto found = labels.find(rank);
      if (found == labels.end()) return steps_;
      const Window& last =
          std::ranges::upper_bound(windows_, found->second, {}, &Window::label)[-1];
      return last.steps.first + (found->second - last.label);
    });
    for (const CsvTiming& timing : timings_) {
      const uint64_t steps = steps_of_rank_[timing.rank];
      if (timing.ns > 0 && steps < steps_ && timing.label >= label(steps))
        throw Error("line {}: the rank has finished before this step", +timing.line);
    }
    // Of a selection, all may finish early. The last ones then stay, so that no step is lost.
    std::ranges::replace(steps_of_rank_, std::ranges::max(steps_of_rank_), steps_);
  }

  // A death cuts its step short, so that step is a gap. A tick is whole, and then the next is lost.
  void note_deaths(const std::unordered_map<uint32_t, ProcessState>& in_file,
                   const ReplayOptions& options) {
    if (in_file.empty() || steps_of_rank_.empty()) return;
    std::set<uint64_t> lost;
    ways_of_ends_.resize(ranks_, ProcessState::kFinished);
    for (uint32_t rank = 0; rank < ranks_; ++rank) {
      uint64_t& steps = steps_of_rank_[rank];
      // One that was dead before the export's first step has no step to die in.
      const auto dead = in_file.find(ranks_in_file[rank]);
      if (dead == in_file.end() || steps == 0 || steps >= steps_) continue;
      ways_of_ends_[rank] = dead->second;
      if (has_step(steps - 1)) lost.insert(steps);
      while (steps > 0 && !has_step(steps - 1)) steps = window_of(steps - 1).steps.first;
    }
    if (lost.empty()) return;
    options.tell(fmt::format(
        "a replayed rank can only die in a step, so the deaths make gaps of {}, from step {}",
        count_text(lost.size(), "step"), *lost.begin()));
  }

  // That is normal, but it is also how a cut-off file or a misspelt region shows.
  void tell_of_absent_rows(const ReplayOptions& options) const {
    const size_t saved =
        std::ranges::count_if(windows_, [](const Window& of) { return !of.timings.empty(); });
    const auto times = __uint128_t{saved} * ranks_ * regions_.size();
    if (timings_.size() == times) return;
    std::vector<size_t> rows(regions_.size());
    for (const CsvTiming& timing : timings_) ++rows[timing.region];
    const auto fewest = std::ranges::min_element(rows);
    options.tell(fmt::format(
        "{} of {} times have no row and count as zero; the region with the fewest rows is '{}', "
        "with {}",
        times - timings_.size(), times, printable(regions_[fewest - rows.begin()].name), *fewest));
  }

  std::vector<CsvTiming> timings_;  // By step, rank and region.
  std::vector<Window> windows_;
};

}  // namespace

std::unique_ptr<Source> open_csv(std::string_view text, const ReplayOptions& options) {
  if (!options.region_names.empty())
    throw Error("a CSV file names its regions: leave out --region-names");
  CsvTable table = read_csv_table(text, options);
  even_out_ticks(table, options);
  std::vector<CsvCount> counts = take_counts(table, options);
  auto source = std::make_unique<CsvSource>(text, std::move(table), options);
  for (CsvCount& count : counts) source->counts.push_back(to_source(std::move(count), *source));
  return source;
}

}  // namespace laggard::importer
