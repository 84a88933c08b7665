#include "query/row_writer.h"

#include <algorithm>

namespace laggard::query {
namespace {

// A few ranks at a time, so that their rows stay in the cache while the columns are filled in.
constexpr size_t kRanksAtOnce = 32;

}  // namespace

std::span<const StepShares> RowWriter::shares_of(const Window& window) {
  const Window whole = reader_.block().whole(window);
  if (whole.steps == window.steps) return {};
  if (shares_.empty() || plane_of_shares_ != window.plane) {
    shares_.clear();
    for (const size_t column : columns_) shares_.emplace_back(reader_, whole, column);
    plane_of_shares_ = window.plane;
  }
  return shares_;
}

void RowWriter::write_values(const Window& window, const Grid& tile, size_t plane,
                             std::span<const uint32_t> ranks, double* ns) {
  const std::span<const StepShares> shares = shares_of(window);
  step_.reshape(1, shares.size(), tile.ranks());
  for (size_t c = 0; c < shares.size(); ++c) {
    shares[c].share_out(window.steps.first, tile.ranks(), tile.line(plane, c), step_.line(0, c));
  }
  const uint32_t tile_first = tile.ranks().first;
  const size_t columns = columns_.size();
  for (size_t first = 0; first < ranks.size(); first += kRanksAtOnce) {
    const size_t end = std::min(first + kRanksAtOnce, ranks.size());
    for (size_t c = 0; c < columns; ++c) {
      const int64_t* line = shares.empty() ? tile.line(plane, c).data() : step_.line(0, c).data();
      for (size_t r = first; r < end; ++r) {
        ns[r * columns + c] = static_cast<double>(line[ranks[r] - tile_first]);
      }
    }
  }
}

void RowWriter::write_errors(const Window& window, std::span<const uint32_t> ranks,
                             const double* ns, double* error_ns) {
  const size_t columns = columns_.size();
  if (const std::span<const StepShares> shares = shares_of(window); !shares.empty()) {
    for (const uint32_t rank : ranks) {
      for (const StepShares& of_column : shares) {
        *error_ns++ = static_cast<double>(
            of_column.error_ns(window.steps.first, rank, static_cast<int64_t>(*ns++)));
      }
    }
    return;
  }
  if (ranks.empty()) return;
  for (size_t c = 0; c < columns; ++c) {
    error_ns[c] = static_cast<double>(reader_.tolerance_ns(window.plane, columns_[c]));
  }
  for (size_t r = 1; r < ranks.size(); ++r) std::copy_n(error_ns, columns, error_ns + r * columns);
  for (size_t c = 0; c < columns; ++c) {
    for (const RankValue& exact :
         reader_.tally(reader_.summary().windows, window.plane, columns_[c]).slowest()) {
      const auto found = std::ranges::lower_bound(ranks, exact.rank);
      if (found == ranks.end() || *found != exact.rank) continue;
      error_ns[(found - ranks.begin()) * columns + c] = 0;
    }
  }
}

}  // namespace laggard::query
