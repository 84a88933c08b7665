#include "analysis/causes/excess.h"

#include <algorithm>
#include <cmath>

#include "model/sequences.h"
#include "query/attempts.h"
#include "query/block_reader.h"
#include "query/parallel.h"
#include "query/step_shares.h"

namespace laggard::analysis {
namespace {

// What one rank may cost, in decoded values: a tenth of a second of one core. It gets the second
// number of blocks in any case.
constexpr double kMostValues = 2e7;
constexpr size_t kLeastBlocks = 4;
// The series keeps a region's load to within this share.
constexpr double kRoughness = 0.005;

// A rank's time over the mean in one region.
struct Bounded {
  double ns = 0;
  double least_ns = 0;
  double most_ns = 0;
};

// The moments of one block in which the rank was the slowest.
struct Stay {
  std::vector<size_t> moments;
  double all_work_ns = 0;
  double weight = 0;  // How many times it counts in the estimate. At zero it is not read.
};

std::vector<Stay> stays_of(const Series& series, const Culprit& rank) {
  std::vector<Stay> stays;
  for (const size_t index : rank.slowest_moments) {
    const Moment& moment = series.moments[index];
    if (stays.empty() || series.moments[stays.back().moments[0]].block != moment.block)
      stays.emplace_back();
    stays.back().moments.push_back(index);
    stays.back().all_work_ns += moment.work.imbalance_ns();
  }
  return stays;
}

// If they are too many to read, each of those that are read stands for an equal part of the excess.
void choose(std::span<Stay> stays, size_t most) {
  const double part_ns = sum_of(stays, &Stay::all_work_ns) / static_cast<double>(most);
  double before_ns = 0;
  for (Stay& stay : stays) {
    const double parts =
        std::round((before_ns + stay.all_work_ns) / part_ns) - std::round(before_ns / part_ns);
    stay.weight = stays.size() <= most ? 1 : parts * part_ns / stay.all_work_ns;
    before_ns += stay.all_work_ns;
  }
}

// By column. The rank took no less than nothing, and no more than the region's slowest.
std::vector<Bounded> without_reading(const query::Trace& trace, const Series& series,
                                     const Stay& stay) {
  std::vector<Bounded> all(series.regions.size());
  for (const size_t column : work_columns(trace)) {
    for (const size_t index : stay.moments) {
      const Load load = series.load_of(index, column);
      all[column].least_ns -= (1 + kRoughness) * load.mean_ns;
      all[column].most_ns += (1 + kRoughness) * load.imbalance_ns();
    }
  }
  return all;
}

// By column.
std::vector<Bounded> read(const query::Trace& trace, const Series& series, const Stay& stay,
                          uint32_t rank, bool to_a_group) {
  const query::BlockReader reader(trace, series.moments[stay.moments[0]].block);
  const Tallies& tallies = reader.summary().finest();
  const auto listed_ns = [&](size_t row, size_t column) -> std::optional<int64_t> {
    const std::span list = reader.tally(tallies, row, column).slowest();
    const auto entry = std::ranges::find(list, rank, &RankValue::rank);
    return entry != list.end() ? std::optional(entry->ns) : std::nullopt;
  };
  const std::vector<size_t> columns = filtered(
      work_columns(trace), [&](size_t of) { return reader.block().region_of(of).has_value(); });

  query::TileSelection unlisted = {{}, {}, {rank, 1}};
  for (const size_t index : stay.moments) unlisted.planes.set(series.moments[index].tally_row);
  unlisted.columns = filtered(columns, [&](size_t column) {
    return std::ranges::any_of(
        stay.moments, [&](size_t of) { return !listed_ns(series.moments[of].tally_row, column); });
  });
  Grid decoded(tallies.planes(), series.regions.size(), {rank, 1});
  if (!unlisted.columns.empty()) {
    query::decode_finest(reader, trace.tiling().tile_of(rank), unlisted,
                         [&](size_t row, size_t column, std::span<const int64_t> ns) {
                           decoded.line(row, column)[0] = ns[0];
                         });
  }

  const auto time_in = [&](size_t row, size_t column) -> Bounded {
    if (const std::optional<double> ns = listed_ns(row, column)) return {*ns, *ns, *ns};
    const double tenth_ns = reader.tally(tallies, row, column).slowest().back().ns;
    const double error_ns = reader.summary().steps.planes() > 0
                                ? reader.step_tolerance_ns(row, column).value_or(kMaxStepNs)
                                : reader.tolerance_ns(row, column);
    const double ns = std::min<double>(decoded.line(row, column)[0], tenth_ns);
    return {ns, std::max(ns - error_ns, 0.0), std::min(ns + error_ns, tenth_ns)};
  };
  std::vector<Bounded> all(series.regions.size());
  for (const size_t index : stay.moments) {
    const Moment& moment = series.moments[index];
    for (const size_t column : columns) {
      const Tally& tally = reader.tally(tallies, moment.tally_row, column);
      const double mean_ns =
          (to_a_group ? series.load_of(index, column) : Load::of(tally, moment.running_ranks))
              .mean_ns;
      const Bounded own = time_in(moment.tally_row, column);
      all[column].ns += own.ns - mean_ns;
      all[column].least_ns += own.least_ns - mean_ns;
      all[column].most_ns += own.most_ns - mean_ns;
    }
  }
  return all;
}

// The regions' parts add up to the excess of total work, which is exact.
void narrow_by_total(double all_work_ns, std::span<Bounded> all) {
  const double least_ns = sum_of(all, &Bounded::least_ns);
  const double most_ns = sum_of(all, &Bounded::most_ns);
  for (Bounded& own : all) {
    own = {own.ns, std::clamp(all_work_ns - (most_ns - own.most_ns), own.least_ns, own.most_ns),
           std::clamp(all_work_ns - (least_ns - own.least_ns), own.least_ns, own.most_ns)};
  }
}

}  // namespace

std::optional<Excess> find_excess(const query::Trace& trace, const Series& series,
                                  const Culprit& rank, bool to_a_group) {
  std::vector<Stay> stays = stays_of(series, rank);
  const double block_values =
      (std::min(trace.tiling().tile_ranks, trace.ranks()) + kValuesLikeList) * kBlockSteps *
      static_cast<double>(series.regions.size());
  choose(stays, std::max(static_cast<size_t>(kMostValues / block_values), kLeastBlocks));
  const bool has_exact_totals = !to_a_group && !has_decoded_totals(trace, series);
  query::Attempts attempts;
  const auto parts = query::parallel_map(stays.size(), [&](size_t i) {
    std::vector<Bounded> own;
    if (stays[i].weight == 0 ||
        !attempts.run([&] { own = read(trace, series, stays[i], rank.id, to_a_group); })) {
      stays[i].weight = 0;
      own = without_reading(trace, series, stays[i]);
    }
    if (has_exact_totals) narrow_by_total(stays[i].all_work_ns, own);
    return own;
  });
  const double read_ns = sum_of(stays, [](const Stay& of) { return of.weight * of.all_work_ns; });
  if (read_ns == 0) return std::nullopt;

  const double all_work_ns = sum_of(stays, &Stay::all_work_ns);
  std::vector<Excess> all = mapped(work_columns(trace), [&](size_t column) {
    // Samples may have misplaced so much of the rank's own time, and as much of the mean.
    const double misplaced_ns =
        2.0 * static_cast<double>(trace.regions()[column].sampling_error_ns);
    Excess own = {column, 0, -misplaced_ns, misplaced_ns, all_work_ns};
    for (size_t i = 0; i < stays.size(); ++i) {
      own.ns += parts[i][column].ns * stays[i].weight * (all_work_ns / read_ns);
      own.least_ns += parts[i][column].least_ns;
      own.most_ns += parts[i][column].most_ns;
    }
    own.ns = std::min(std::max(own.ns, own.least_ns), own.most_ns);
    return own;
  });
  std::ranges::stable_sort(all, std::greater{}, &Excess::ns);
  const auto is_less = [&](const Excess& other) {
    return other.most_ns <= all[0].least_ns && !trace.may_have_folded(other.column, series.steps);
  };
  all[0].is_proved = !to_a_group && std::ranges::all_of(std::span(all).subspan(1), is_less);
  return all[0];
}

}  // namespace laggard::analysis
