#include "query/row_writer.h"

#include <algorithm>
#include <utility>

namespace laggard::query {
namespace {

// A few ranks at a time, so that their rows stay in the cache while the columns are filled in.
constexpr size_t kRanksAtOnce = 32;

}  // namespace

void write_rows(const Grid& tile, size_t plane, std::span<const uint32_t> ranks, double* ns) {
  const uint32_t tile_first = tile.ranks().first;
  const size_t columns = tile.regions();
  for (size_t first = 0; first < ranks.size(); first += kRanksAtOnce) {
    const size_t end = std::min(first + kRanksAtOnce, ranks.size());
    for (size_t c = 0; c < columns; ++c) {
      const int64_t* line = tile.line(plane, c).data();
      for (size_t r = first; r < end; ++r) {
        ns[r * columns + c] = static_cast<double>(line[ranks[r] - tile_first]);
      }
    }
  }
}

const StepShares& ErrorWriter::shares_of(const Window& whole, size_t place) {
  if (std::exchange(plane_of_shares_, whole.plane) != whole.plane) {
    for (std::optional<StepShares>& shares : shares_) shares.reset();
  }
  std::optional<StepShares>& shares = shares_[place];
  return shares ? *shares : shares.emplace(reader_, whole, columns_[place]);
}

void ErrorWriter::write(const Window& window, std::span<const uint32_t> ranks, const double* ns,
                        double* error_ns) {
  const Window whole = reader_.block().whole(window);
  const bool is_whole = whole.steps == window.steps;
  const size_t columns = columns_.size();
  std::vector<std::optional<int64_t>> tolerances_ns;
  for (const size_t column : columns_) {
    tolerances_ns.push_back(is_whole ? reader_.tolerance_ns(window.plane, column)
                                     : reader_.step_tolerance_ns(window.step_plane, column));
  }
  for (size_t i = 0; const uint32_t rank : ranks) {
    for (size_t c = 0; c < columns; ++c, ++i) {
      const std::optional<int64_t>& tolerance_ns = tolerances_ns[c];
      error_ns[i] = static_cast<double>(
          tolerance_ns ? *tolerance_ns
                       : shares_of(whole, c).error_ns(window.steps.first, rank,
                                                      static_cast<int64_t>(ns[i])));
    }
  }
  const Summary& summary = reader_.summary();
  for (size_t c = 0; c < columns; ++c) {
    const std::optional<size_t> region = reader_.block().region_of(columns_[c]);
    if (!region || tolerances_ns[c].value_or(0) == 0) continue;
    const auto mark_exact = [&](uint32_t rank) {
      const auto found = std::ranges::lower_bound(ranks, rank);
      if (found != ranks.end() && *found == rank)
        error_ns[(found - ranks.begin()) * columns + c] = 0;
    };
    const Tally& tally = is_whole ? summary.windows.at(window.plane, *region)
                                  : summary.steps.at(window.step_plane, *region);
    for (const RankValue& exact : tally.slowest()) mark_exact(exact.rank);
    if (is_whole) continue;
    for (const Stall& stall : summary.stalls) {
      if (stall.step == window.steps.first && stall.region == region) mark_exact(stall.rank);
    }
  }
  for (size_t c = 0; c < columns; ++c) {
    const auto sampled_ns =
        static_cast<double>(reader_.sampling_error_ns(whole.plane, columns_[c]));
    for (size_t r = 0; sampled_ns > 0 && r < ranks.size(); ++r)
      error_ns[r * columns + c] += sampled_ns;
  }
  for (size_t r = 0; r < ranks.size(); ++r) {
    if (reader_.is_masked(ranks[r], window.steps.first))
      std::fill_n(error_ns + r * columns, columns, 0);
  }
}

}  // namespace laggard::query
