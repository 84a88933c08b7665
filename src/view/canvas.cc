#include "view/canvas.h"

#include <algorithm>
#include <limits>
#include <tuple>

namespace laggard::view {
namespace {

// Ties go to the surer value, then to the earlier step and the lower rank.
bool outranks(const Cell& a, const Cell& b) {
  if (b.basis == Evidence::kNone) return true;
  if (a.ns != b.ns) return a.ns > b.ns;
  return std::tuple(a.basis, b.averaged, b.step, b.rank) >
         std::tuple(b.basis, a.averaged, a.step, a.rank);
}

bool surer(const Cell& a, const Cell& b) {
  return std::tuple(a.basis, b.averaged) > std::tuple(b.basis, a.averaged);
}

}  // namespace

Canvas::Canvas(StepBins across, const LaneBins& down, Measure measure)
    : across_(across),
      down_(down),
      measure_(measure),
      single_values_(across.steps_each == 1 && down.one_rank_each()),
      cells_(size_t{across.count} * down.count()),
      bin_mutexes_(across.count) {}

template <typename Paint>
void Canvas::for_each_bin(const Listings& listings, Paint paint) {
  if (listings.all().empty()) return;
  const uint64_t first = listings.all().front().steps.first;
  across_.split({first, listings.all().back().steps.end() - first},
                [&](size_t bin, StepRange steps) {
                  const Range<size_t> places = listings.overlapping(steps);
                  if (places.count > 0) paint(bin, places);
                });
}

void Canvas::offer(size_t bin, uint32_t lane_bin, StepRange steps, Cell offered) {
  Cell& cell = cells_[bin * down_.count() + lane_bin];
  if (!single_values_ && cell.basis != Evidence::kNone && offered.ns < cell.ns) return;
  const uint64_t start = across_.start_of(bin);
  offered.step = std::max({steps.first, start, across_.in_view.first}) - start;
  offered.averaged = steps.count > 1;
  offered.damaged = cell.damaged;
  // Where a cell is a single value, the surest account of it wins, not the largest.
  if (single_values_ ? surer(offered, cell) : outranks(offered, cell)) cell = offered;
}

void Canvas::paint_estimates(const Listings& listings, std::span<const float> ns, size_t skipped,
                             std::span<const Spot> spots, Cell kind) {
  if (spots.empty()) return;
  const size_t width = ns.size() / listings.all().size();
  const size_t first = spots.front().value;
  std::vector<float> worst_ns(spots.back().value - first + 1);
  std::vector<uint32_t> worst_place(worst_ns.size());
  for_each_bin(listings, [&](size_t bin, Range<size_t> places) {
    std::ranges::fill(worst_ns, std::numeric_limits<float>::lowest());
    for (auto place = static_cast<uint32_t>(places.first); place < places.end(); ++place) {
      const Listing& listing = listings.all()[place];
      const auto zero = static_cast<float>(zero_ns(listing));
      const auto share = static_cast<float>(listing.per_step(1));
      // Estimates are held to the list's last place. The ranks above it are painted from the list.
      const float most = listings.slowest(place).back().ns * share;
      const std::span<const float> line =
          ns.subspan(place * width + skipped + first, worst_ns.size());
      for (size_t i = 0; i < line.size(); ++i) {
        const float value = std::min(std::max(0.0F, line[i] * share), most) - zero;
        worst_place[i] = value > worst_ns[i] ? place : worst_place[i];
        worst_ns[i] = std::max(value, worst_ns[i]);
      }
    }
    const std::scoped_lock lock(bin_mutexes_[bin]);
    for (const Spot& spot : spots) {
      const size_t i = spot.value - first;
      kind.ns = worst_ns[i];
      kind.rank = spot.rank;
      offer(bin, spot.bin, listings.all()[worst_place[i]].steps, kind);
    }
  });
}

void Canvas::paint_levels(const Listings& windows, std::span<const float> ns,
                          std::span<const Spot> spots) {
  double zeros_ns = 0;
  double steps = 0;
  for (const Listing& window : windows.all()) {
    zeros_ns += zero_ns(window) * static_cast<double>(window.steps.count);
    steps += static_cast<double>(window.steps.count);
  }
  const auto zero = static_cast<float>(zeros_ns / steps);
  for_each_bin(windows, [&](size_t bin, Range<size_t> places) {
    const StepRange step{windows.all()[places.first].steps.first, 1};
    const std::scoped_lock lock(bin_mutexes_[bin]);
    for (const Spot& spot : spots) {
      offer(bin, spot.bin, step,
            Cell{.ns = ns[spot.value] - zero,
                 .rank = spot.rank,
                 .basis = Evidence::kMean,
                 .level = 1});
    }
  });
}

void Canvas::paint_lists(const Listings& listings, Cell kind) {
  for_each_bin(listings, [&](size_t bin, Range<size_t> places) {
    const std::scoped_lock lock(bin_mutexes_[bin]);
    for (size_t place = places.first; place < places.end(); ++place) {
      const Listing& listing = listings.all()[place];
      const double share = listing.per_step(1);
      const double zero = zero_ns(listing);
      for (const auto [rank, ns] : listings.slowest(place)) {
        const std::optional<uint32_t> lane_bin = down_.bin_of(rank);
        if (!lane_bin) continue;
        kind.ns = static_cast<float>(ns * share - zero);
        kind.rank = rank;
        offer(bin, *lane_bin, listing.steps, kind);
      }
    }
  });
}

void Canvas::paint_exact(uint64_t step, uint32_t rank, double ns) {
  const std::optional<uint32_t> lane_bin = down_.bin_of(rank);
  if (!lane_bin) return;
  across_.split({step, 1}, [&](size_t bin, StepRange steps) {
    const std::scoped_lock lock(bin_mutexes_[bin]);
    offer(bin, *lane_bin, steps,
          Cell{.ns = static_cast<float>(ns), .rank = rank, .basis = Evidence::kExact});
  });
}

void Canvas::mark_damaged(const Listings& windows, std::span<const Spot> spots) {
  for_each_bin(windows, [&](size_t bin, Range<size_t>) {
    const std::scoped_lock lock(bin_mutexes_[bin]);
    for (const Spot& spot : spots) cells_[bin * down_.count() + spot.bin].damaged = 1;
  });
}

}  // namespace laggard::view
