#include "import/csv_source.h"

#include <algorithm>
#include <tuple>

#include "import/csv_table.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

std::vector<Region> with_chosen_waits(const std::vector<Region>& in_file,
                                      const ReplayOptions& options) {
  std::vector<std::string> names;
  names.reserve(in_file.size());
  for (const Region& region : in_file) names.push_back(region.name);
  std::vector<Region> regions = regions_called(names, options.wait_regions);
  for (size_t column = 0; column < regions.size(); ++column) {
    if (in_file[column].kind == RegionKind::kWait) regions[column].kind = RegionKind::kWait;
  }
  return regions;
}

// Holds only the file's rows, so a sparse file takes little memory.
class CsvSource final : public Source {
 public:
  CsvSource(CsvTable table, const ReplayOptions& options)
      : regions_(with_chosen_waits(table.regions, options)), timings_(std::move(table.timings)) {
    std::ranges::sort(timings_, {}, [](const CsvTiming& t) {
      return std::tie(t.label, t.rank, t.region, t.line);
    });
    for (const CsvTiming& timing : timings_) {
      if (labels_.empty() || labels_.back() != timing.label) labels_.push_back(timing.label);
      ranks_ = std::max(ranks_, timing.rank + 1);
      largest_ns_ = std::max(largest_ns_, static_cast<int64_t>(timing.ns));
    }
    refuse_repeats();
    refuse_absent_ranks();
    if (!table.assumed_unit.empty()) {
      fmt::print(stderr, "laggard: reading the times as {}; --time-unit says otherwise\n",
                 table.assumed_unit);
    }
    tell_of_absent_rows();
  }

  uint64_t steps() const override { return labels_.size(); }
  uint32_t ranks() const override { return ranks_; }
  const std::vector<Region>& regions() const override { return regions_; }
  int64_t label(uint64_t step) const override { return labels_[step]; }
  int64_t largest_ns() const override { return largest_ns_; }

  void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const override {
    std::fill_n(rows.begin(), ranks.count * regions_.size(), 0);
    for (const CsvTiming& timing : timings_of(step, ranks)) {
      rows[(timing.rank - ranks.first) * regions_.size() + timing.region] =
          static_cast<int64_t>(timing.ns);
    }
  }

 private:
  std::span<const CsvTiming> timings_of(uint64_t step, RankRange ranks) const {
    const auto start_of = [&](uint32_t rank) {
      return std::ranges::lower_bound(
          timings_, std::pair(labels_[step], rank), {},
          [](const CsvTiming& t) { return std::pair(t.label, t.rank); });
    };
    return {start_of(ranks.first), start_of(ranks.end())};
  }

  // They could be calls to add up, or the same row twice.
  void refuse_repeats() const {
    const auto repeat = std::ranges::adjacent_find(
        timings_, {}, [](const CsvTiming& t) { return std::tie(t.label, t.rank, t.region); });
    if (repeat == timings_.end()) return;
    throw Error(
        "lines {} and {} both give step {}, rank {}, region '{}'; add them up or remove one",
        repeat[0].line, repeat[1].line, repeat->label, repeat->rank,
        printable(regions_[repeat->region].name));
  }

  // An idle rank that never existed would lower every mean.
  void refuse_absent_ranks() const {
    std::vector<bool> seen(ranks_);
    for (const CsvTiming& timing : timings_) seen[timing.rank] = true;
    const auto absent = std::find(seen.begin(), seen.end(), false);
    if (absent == seen.end()) return;
    throw Error(
        "rank {} has no rows, but rank {} has; ranks must be numbered from 0 with none left out",
        absent - seen.begin(), ranks_ - 1);
  }

  // That is normal, but it is also how a cut-off file or a misspelt region shows.
  void tell_of_absent_rows() const {
    const auto times = __uint128_t{steps()} * ranks_ * regions_.size();
    if (timings_.size() == times) return;
    std::vector<size_t> rows(regions_.size());
    for (const CsvTiming& timing : timings_) ++rows[timing.region];
    const auto fewest = std::ranges::min_element(rows);
    fmt::print(stderr,
               "laggard: {} of {} times have no row and count as zero; the region with the fewest "
               "rows is '{}', with {}\n",
               times - timings_.size(), times, printable(regions_[fewest - rows.begin()].name),
               *fewest);
  }

  std::vector<Region> regions_;
  std::vector<CsvTiming> timings_;  // By step, rank and region.
  std::vector<int64_t> labels_;
  uint32_t ranks_ = 0;
  int64_t largest_ns_ = 0;
};

}  // namespace

std::unique_ptr<Source> open_csv(std::string_view text, const ReplayOptions& options) {
  if (!options.region_names.empty())
    throw Error("a CSV file names its regions: leave out --region-names");
  return std::make_unique<CsvSource>(read_csv_table(text, options), options);
}

}  // namespace laggard::importer
