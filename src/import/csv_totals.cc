#include "import/csv_totals.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <unordered_map>

#include "import/csv_names.h"
#include "import/csv_subtotals.h"
#include "import/csv_timers.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

// Noise makes a time rise so often in a row once in 362,880 tries.
constexpr uint64_t kLeastRises = 8;
// A running total grows by this much even from the first step to the second.
constexpr double kLeastGrowth = 1.5;
// Among fewer times than this, some add up to another by chance.
constexpr size_t kLeastTimesWithSum = 6;

int64_t step_of(const CsvTiming& timing) { return timing.label; }
int64_t rank_of(const CsvTiming& timing) { return timing.rank; }
int64_t region_of(const CsvTiming& timing) { return timing.region; }
int64_t series_of(const CsvTiming& timing) { return region_of(timing) * kMaxRanks + timing.rank; }

std::string subject(const CsvHeader& header, const Region& region) {
  if (header.has_timer_columns()) return fmt::format("the column '{}'", printable(region.name));
  return fmt::format("the region '{}' in the column '{}'", printable(region.name),
                     printable(header.cells[header.times[0].place]));
}

// Follows each rank's timers from step to step. They may be reset as an epoch begins, and then some
// of them fall.
class Rises {
 public:
  struct Rise {
    double ns;  // From zero in either of these cases.
    bool is_first;
    bool was_reset;
  };

  Rises(std::span<const int64_t> epoch_starts, std::span<const CsvTiming> timings)
      : epoch_starts_(epoch_starts) {
    if (epoch_starts.size() < 2) return;
    for (const CsvTiming& timing : timings) {
      const Latest before = move_to(timing).first;
      if (epoch_of(timing) != before.epoch && timing.ns < before.ns)
        resets_.insert(epoch_of(timing));
    }
    latest_.clear();
  }

  Rise to(const CsvTiming& timing) {
    const auto [before, is_first] = move_to(timing);
    const bool was_reset = epoch_of(timing) != before.epoch && resets_.contains(epoch_of(timing));
    return {timing.ns - (was_reset ? 0 : before.ns), is_first, was_reset};
  }

 private:
  struct Latest {
    double ns;
    ptrdiff_t epoch;
  };

  ptrdiff_t epoch_of(const CsvTiming& timing) const {
    return std::ranges::upper_bound(epoch_starts_, step_of(timing)) - epoch_starts_.begin();
  }
  // Returns the timer's reading before, and whether it had none.
  std::pair<Latest, bool> move_to(const CsvTiming& timing) {
    const Latest now = {timing.ns, epoch_of(timing)};
    const auto [latest, is_first] = latest_.try_emplace(series_of(timing), Latest{0, now.epoch});
    return {std::exchange(latest->second, now), is_first};
  }

  std::span<const int64_t> epoch_starts_;
  std::set<ptrdiff_t> resets_;  // Epochs.
  std::unordered_map<int64_t, Latest> latest_;
};

// How one region's times change from step to step, over all ranks.
struct Course {
  uint64_t rows = 0;
  uint64_t ranks = 0;
  uint64_t rises = 0;
  uint64_t resets = 0;
  bool falls = false;
  double first_ns = 0;
  double last_ns = 0;

  // Where epochs have a step or two, any timer falls only as one begins.
  bool only_rises() const {
    return !falls && 2 * rises >= rows && rises > 2 * resets &&
           (resets == 0 || last_ns >= kLeastGrowth * first_ns);
  }
};

void check_none_is_running(const CsvTable& table, std::span<const Region> regions,
                           std::span<const CsvTiming> timings) {
  const CsvHeader& header = table.header;
  std::vector<Course> courses(regions.size());
  Rises rises(table.epoch_starts, timings);
  for (const CsvTiming& timing : timings) {
    Course& course = courses[timing.region];
    if (course.falls) continue;
    const auto [rise_ns, is_first, was_reset] = rises.to(timing);
    ++course.rows;
    course.ranks += is_first ? 1 : 0;
    course.rises += !is_first && !was_reset && rise_ns > 0 ? 1 : 0;
    course.resets += was_reset ? 1 : 0;
    course.falls = rise_ns < 0;
    course.first_ns += is_first || was_reset ? timing.ns : 0;
    course.last_ns += rise_ns;
  }
  const bool all_grow =
      std::ranges::none_of(courses, &Course::falls) &&
      sum_of(courses, &Course::rises) >= kLeastRises &&
      sum_of(courses, &Course::last_ns) >= kLeastGrowth * sum_of(courses, &Course::first_ns);
  const auto running = std::ranges::find_if(courses, [&](const Course& of) {
    return of.only_rises() && (all_grow || of.rises >= kLeastRises * of.ranks);
  });
  if (running == courses.end()) return;
  throw Error(
      "{} only ever rises from step to step, so it may be a running total or a timestamp; give "
      "--times running if all times are running totals, or --times own if each is its step's "
      "own{}",
      subject(header, regions[running - courses.begin()]),
      header.has_timer_columns() ? ", or leave it out with --ignore-columns" : "");
}

void take_differences(const CsvTable& table, std::span<const Region> regions,
                      std::span<CsvTiming> timings) {
  Rises rises(table.epoch_starts, timings);
  for (CsvTiming& timing : timings) {
    timing.ns = rises.to(timing).ns;
    if (timing.ns < 0) {
      throw Error("line {}: {} falls here, so it is no running total", +timing.line,
                  subject(table.header, regions[timing.region]));
    }
  }
}

// In an excerpt of a log, the first step's difference from zero is the time of all steps up to it.
void drop_start_of_excerpt(const ReplayOptions& options, std::vector<CsvTiming>& timings) {
  std::map<int64_t, double> sums_ns;
  for (const CsvTiming& timing : timings) sums_ns[step_of(timing)] += timing.ns;
  if (sums_ns.size() < 2) return;
  const int64_t first = sums_ns.begin()->first;
  const double first_ns = sums_ns.begin()->second;
  sums_ns.erase(first);
  const double later_ns = sum_of(sums_ns, [](const auto& of) { return of.second; });
  const double step_ns = later_ns / static_cast<double>(sums_ns.rbegin()->first - first);
  if (first <= 2 * (sums_ns.begin()->first - first) ||
      first_ns <= 0.5 * step_ns * static_cast<double>(first) ||
      first_ns <= 2 * sums_ns.begin()->second)
    return;
  options.tell(fmt::format("leaving out step {}, whose totals hold all earlier steps", first));
  std::erase_if(timings, [&](const CsvTiming& of) { return step_of(of) == first; });
}

// A step, a rank or a region.
using Axis = int64_t (*)(const CsvTiming&);

// Whether `holds(its time, the others' sum)` is so for a member of an axis, wherever it has a row.
bool compares_everywhere(std::span<const CsvTiming> timings, Axis axis, int64_t member,
                         bool (*holds)(double ns, double others_ns)) {
  const auto place_of = [&](const CsvTiming& of) {
    return std::pair(axis == step_of ? rank_of(of) : step_of(of),
                     axis == region_of ? rank_of(of) : region_of(of));
  };
  std::map<std::pair<int64_t, int64_t>, double> others_ns;
  for (const CsvTiming& timing : timings) {
    if (axis(timing) != member) others_ns[place_of(timing)] += timing.ns;
  }
  return std::ranges::all_of(timings, [&](const CsvTiming& of) {
    return axis(of) != member || holds(of.ns, others_ns[place_of(of)]);
  });
}

// The first row of a member of the axis that is the sum of the others, or else null.
const CsvTiming* find_sum(std::span<const CsvTiming> timings, Axis axis) {
  std::unordered_map<int64_t, double> sums_ns;
  for (const CsvTiming& timing : timings) {
    if (timing.ns > 0) sums_ns[axis(timing)] += timing.ns;
  }
  if (sums_ns.size() < kLeastMembersWithSum || timings.size() < kLeastTimesWithSum) return nullptr;
  const auto [member, ns] =
      *std::ranges::max_element(sums_ns, {}, [](const auto& of) { return of.second; });
  if (!is_sum(ns, sum_of(timings, &CsvTiming::ns) - ns) ||
      !compares_everywhere(timings, axis, member, is_sum))
    return nullptr;
  return &*std::ranges::find(timings, member, axis);
}

[[noreturn]] void doubt_total(const CsvTiming& row, const std::string& what, std::string_view why,
                              std::string_view remedy = "delete its rows") {
  throw Error("line {}: {} may be a total, since it is {}; {} if so, or else give --no-totals",
              +row.line, what, why, remedy);
}

constexpr std::string_view kNameTheTotal = "name it with --total or delete its rows";

// A region is a total beyond doubt if both its name and its values say so. A name such as
// "step_time" is as often that of the main timer, so the others must also make up most of it.
std::optional<size_t> find_named_total(const CsvHeader& header, std::span<const Region> regions,
                                       std::span<const CsvTiming> timings) {
  const auto covers = [](double ns, double others_ns) {
    return ns >= others_ns || is_sum(ns, others_ns);
  };
  std::optional<size_t> total;
  for (int64_t region = 0; region < std::ssize(regions) && regions.size() > 1; ++region) {
    const std::string& name = regions[region].name;
    if (!names_a_total(name) && !names_a_whole_step(name)) continue;
    const bool says_total = has_word_total(name);
    const double ns =
        sum_of(timings, [&](const CsvTiming& of) { return region_of(of) == region ? of.ns : 0; });
    const bool fits = compares_everywhere(timings, region_of, region, covers) &&
                      (says_total || 2 * (sum_of(timings, &CsvTiming::ns) - ns) > ns);
    if (!says_total && !fits) continue;
    if (!fits || !names_only_the_total(name) || total)
      doubt_total(*std::ranges::find(timings, region, region_of), subject(header, regions[region]),
                  "named like one", kNameTheTotal);
    total = region;
  }
  return total;
}

std::optional<size_t> find_total(const CsvHeader& header, const ReplayOptions& options,
                                 std::span<const Region> regions,
                                 std::span<const CsvTiming> timings) {
  if (header.has_timer_columns())
    return header.ends_with_total ? std::optional(regions.size() - 1) : std::nullopt;
  if (options.total.empty())
    return options.no_totals ? std::nullopt : find_named_total(header, regions, timings);
  const auto found = std::ranges::find(regions, options.total, &Region::name);
  if (found == regions.end()) throw Error("no region is named '{}'", printable(options.total));
  return found - regions.begin();
}

// Takes the other regions' time out of the total. Returns whether they leave any of it.
bool leave_own_time(const CsvHeader& header, std::span<const Region> regions, int64_t total,
                    std::span<CsvTiming> timings) {
  double total_ns = 0, excess_ns = 0;
  bool has_own_time = false;
  for (auto first = timings.begin(), end = first; first != timings.end(); first = end) {
    end = std::find_if(first, timings.end(), [&](const CsvTiming& of) {
      return step_of(of) != step_of(*first) || rank_of(of) != rank_of(*first);
    });
    const auto whole = std::ranges::find(first, end, total, region_of);
    if (whole == end || whole->ns == 0) continue;
    const double parts_ns = sum_of(std::span(first, end), &CsvTiming::ns) - whole->ns;
    has_own_time |= whole->ns > parts_ns && !is_sum(whole->ns, parts_ns);
    total_ns += whole->ns;
    excess_ns += std::max(parts_ns - whole->ns, 0.0);
    whole->ns = std::max(whole->ns - parts_ns, 0.0);
  }
  if (!is_sum(total_ns, total_ns + excess_ns)) {
    throw Error(
        "the other timers pass {} by {}, so they overlap or it is not their total; leave out "
        "those that lie inside others",
        subject(header, regions[total]), duration_text(excess_ns));
  }
  return has_own_time;
}

// Nothing says what the program did in the time that only the total has.
void settle_total(const CsvHeader& header, const ReplayOptions& options, int64_t total,
                  std::vector<Region>& regions, std::vector<CsvTiming>& timings) {
  const std::string name = regions[total].name;
  if (leave_own_time(header, regions, total, timings)) {
    const bool has_kind =
        is_among(name, options.work_regions) || is_among(name, options.wait_regions);
    if (!has_kind) regions[total] = undecided_region(name);
    options.tell(fmt::format("'{}' keeps only the time that no other timer has{}", printable(name),
                             has_kind ? ""
                                      : ", as neither work nor waiting; --work-regions or "
                                        "--wait-regions says which it is"));
    return;
  }
  options.tell(fmt::format("leaving out '{}', which is the sum of the others", printable(name)));
  regions.erase(regions.begin() + total);
  std::erase_if(timings, [&](const CsvTiming& of) { return region_of(of) == total; });
  for (CsvTiming& timing : timings) timing.region -= region_of(timing) > total ? 1 : 0;
}

void check_none_is_subtotal(const CsvHeader& header, std::span<const Region> regions,
                            std::span<const CsvTiming> timings) {
  const std::optional<Subtotal> sum = find_subtotal(timings, regions.size());
  if (!sum) return;
  const auto name_of = [&](size_t part) { return printable(regions[part].name); };
  doubt_total(*std::ranges::find(timings, sum->region, region_of),
              subject(header, regions[sum->region]),
              fmt::format("{} '{}'",
                          sum->has_own_time ? "in step with, and over, the sum of" : "the sum of",
                          fmt::join(mapped(sum->parts, name_of), "', '")));
}

}  // namespace

void remove_totals(const CsvTable& table, const ReplayOptions& options,
                   std::vector<Region>& regions, std::vector<CsvTiming>& timings) {
  const CsvHeader& header = table.header;
  if (options.times == "running") {
    take_differences(table, regions, timings);
    drop_start_of_excerpt(options, timings);
  }
  if (header.exported() && options.total.empty()) return;
  if (const std::optional<size_t> total = find_total(header, options, regions, timings))
    settle_total(header, options, static_cast<int64_t>(*total), regions, timings);
  if (options.times.empty()) check_none_is_running(table, regions, timings);
  if (options.no_totals) return;
  // Columns of timers are those that the user or their total has vouched for.
  if (!header.has_timer_columns()) {
    if (const CsvTiming* row = find_sum(timings, region_of))
      doubt_total(*row, subject(header, regions[row->region]), "the sum of the other regions",
                  kNameTheTotal);
    check_none_is_subtotal(header, regions, timings);
  }
  if (const CsvTiming* row = find_sum(timings, step_of))
    doubt_total(*row, fmt::format("step {}", step_of(*row)), "the sum of the other steps");
  if (const CsvTiming* row = find_sum(timings, rank_of))
    doubt_total(*row, fmt::format("rank {}", rank_of(*row)), "the sum of the other ranks");
}

}  // namespace laggard::importer
