#include "view/canvas.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>

namespace laggard::view {
namespace {

auto sureness(const Cell& cell) { return std::tuple(cell.basis, cell.shared, !cell.averaged); }

// Ties go to the surer value, then to the earlier step and the lower rank.
bool outranks(const Cell& a, const Cell& b) {
  if (b.basis == Evidence::kNone) return true;
  if (a.ns != b.ns) return a.ns > b.ns;
  return std::tuple(sureness(a), b.step, b.rank) > std::tuple(sureness(b), a.step, a.rank);
}

Evidence evidence_of(float error_ns) {
  if (error_ns == kUnbounded) return Evidence::kEstimate;
  return error_ns > 0 ? Evidence::kBounded : Evidence::kExact;
}

}  // namespace

Canvas::Canvas(const StepBins& across, const LaneBins& down, Measure measure,
               const query::Presence& presence)
    : across_(across),
      first_step_(across.steps().first),
      down_(down),
      measure_(measure),
      presence_(presence),
      cells_(size_t{across.count()} * down.count()),
      errors_ns_(across.count()),
      bin_mutexes_(across.count()) {
  for (const Departure& left : presence.departures()) {
    ways_of_ends_.resize(std::max<size_t>(ways_of_ends_.size(), left.ranks.back().end()));
    for (const uint32_t rank : query::rank_list(left.ranks)) ways_of_ends_[rank] = left.how;
  }
}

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

inline void Canvas::offer(size_t bin, uint32_t lane_bin, StepRange steps, Cell offered,
                          float error_ns) {
  Cell& cell = cells_[bin * down_.count() + lane_bin];
  const StepRange whole = across_.whole(bin);
  const bool single_value = whole.count == 1 && down_.one_rank_each();
  const uint64_t step = std::max({steps.first, whole.first, first_step_});
  offered.step = step - whole.first;
  if (!presence_.has(offered.rank, step)) {
    if (cell.basis != Evidence::kNone || (cell.absent && cell.rank <= offered.rank)) return;
    cell.rank = offered.rank;
    return cell.set_absent(ways_of_ends_[offered.rank]);
  }
  // A value that loses may yet be the true worst, so its bound counts too.
  if (error_ns > errors_ns_[bin] && error_ns != kUnbounded) errors_ns_[bin] = error_ns;
  if (!single_value && cell.basis != Evidence::kNone && offered.ns < cell.ns) return;
  offered.basis = evidence_of(error_ns);
  offered.averaged = steps.count > 1;
  offered.damaged = cell.damaged;
  if (offered.basis != Evidence::kEstimate) offered.shared = 0;
  // Where a cell is a single value, the surest account of it wins, not the largest.
  if (single_value ? sureness(offered) > sureness(cell) : outranks(offered, cell)) cell = offered;
}

void Canvas::paint_lines(const Listings& listings, std::span<const float> ns, size_t skipped,
                         std::span<const Spot> spots, bool decoded) {
  if (spots.empty()) return;
  const size_t width = ns.size() / listings.all().size();
  const size_t first = spots.front().value;
  std::vector<float> worst_ns(spots.back().value - first + 1);
  std::vector<uint32_t> worst_place(worst_ns.size());
  // For the values `among` of each line.
  const auto find_worst = [&](Range<size_t> places, Range<size_t> among) {
    std::ranges::fill(std::span(worst_ns).subspan(among.first, among.count),
                      std::numeric_limits<float>::lowest());
    for (auto place = static_cast<uint32_t>(places.first); place < places.end(); ++place) {
      const Listing& listing = listings.all()[place];
      const auto zero = static_cast<float>(zero_ns(listing));
      const auto share = static_cast<float>(listing.per_step(1));
      // Estimates are held to the list's last place. The ranks above it are painted from the list.
      const float most = listings.slowest(place).back().ns * share;
      const std::span<const float> line =
          ns.subspan(place * width + skipped + first, worst_ns.size());
      for (size_t i = among.first; i < among.end(); ++i) {
        const float value = std::min(std::max(0.0F, line[i] * share), most) - zero;
        worst_place[i] = value > worst_ns[i] ? place : worst_place[i];
        worst_ns[i] = std::max(value, worst_ns[i]);
      }
    }
  };
  for_each_bin(listings, [&](size_t bin, Range<size_t> places) {
    find_worst(places, {0, worst_ns.size()});
    const std::scoped_lock lock(bin_mutexes_[bin]);
    for (const Spot& spot : spots) {
      const size_t i = spot.value - first;
      // A rank that ends in this bin has its worst value before that.
      if (!presence_.has(spot.rank, listings.all()[worst_place[i]].steps.first)) {
        const auto lived = listings.overlapping({0, presence_.end_of(spot.rank)}).within(places);
        if (lived.count > 0) find_worst(lived, {i, 1});
      }
      const Listing& listing = listings.all()[worst_place[i]];
      offer(bin, spot.bin, listing.steps,
            Cell{.ns = worst_ns[i], .rank = spot.rank, .shared = decoded},
            decoded ? listing.error_ns + zero_error_ns(listings, worst_place[i]) : kUnbounded);
    }
  });
}

void Canvas::paint_levels(const Listings& windows, std::span<const float> ns,
                          std::span<const Spot> spots) {
  // Sums over the first so many windows, since a rank that ends has only those.
  std::vector<double> zeros_ns = {0};
  std::vector<double> steps = {0};
  for (const Listing& window : windows.all()) {
    zeros_ns.push_back(zeros_ns.back() + zero_ns(window) * static_cast<double>(window.steps.count));
    steps.push_back(steps.back() + static_cast<double>(window.steps.count));
  }
  const auto level_of = [&](const Spot& spot) {
    const uint64_t end = presence_.end_of(spot.rank);
    const size_t lived = end >= windows.all().back().steps.end()
                             ? windows.all().size()
                             : windows.overlapping({0, end}).count;
    return static_cast<float>((ns[spot.value] * steps.back() - zeros_ns[lived]) /
                              std::max(steps[lived], 1.0));
  };
  for_each_bin(windows, [&](size_t bin, Range<size_t> places) {
    const StepRange step{windows.all()[places.first].steps.first, 1};
    const std::scoped_lock lock(bin_mutexes_[bin]);
    for (const Spot& spot : spots) {
      offer(bin, spot.bin, step, Cell{.ns = level_of(spot), .rank = spot.rank, .level = 1},
            kUnbounded);
    }
  });
}

void Canvas::paint_counted(const Listings& windows, const Plane& plane, size_t skipped,
                           std::span<const Spot> spots) {
  for_each_bin(windows, [&](size_t bin, Range<size_t> places) {
    const std::scoped_lock lock(bin_mutexes_[bin]);
    for (size_t place = places.first; place < places.end(); ++place) {
      const StepRange steps = windows.all()[place].steps;
      for (const Spot& spot : spots) {
        const size_t i = place * plane.ranks.count + skipped + spot.value;
        if (std::isnan(plane.ns[i]) && presence_.has(spot.rank, steps.first)) continue;
        offer(bin, spot.bin, steps, Cell{.ns = plane.ns[i], .rank = spot.rank, .shared = 1},
              plane.errors[i]);
      }
    }
  });
}

void Canvas::paint_lists(const Listings& listings) {
  for_each_bin(listings, [&](size_t bin, Range<size_t> places) {
    const std::scoped_lock lock(bin_mutexes_[bin]);
    for (size_t place = places.first; place < places.end(); ++place) {
      const Listing& listing = listings.all()[place];
      const double share = listing.per_step(1);
      const double zero = zero_ns(listing);
      const float error_ns = listings.listed_error_ns(place) + zero_error_ns(listings, place);
      for (const auto [rank, ns] : listings.slowest(place)) {
        const std::optional<uint32_t> lane_bin = down_.bin_of(rank);
        if (!lane_bin) continue;
        offer(bin, *lane_bin, listing.steps,
              Cell{.ns = static_cast<float>(ns * share - zero), .rank = rank, .shared = 1},
              error_ns);
      }
    }
  });
}

void Canvas::paint_indexed(const Listings& listings, const Stall& stall, bool is_sampled) {
  const std::optional<uint32_t> lane_bin = down_.bin_of(stall.rank);
  if (!lane_bin || !across_.steps().contains(stall.step)) return;
  const size_t place = listings.overlapping({stall.step, 1}).first;
  const double ns = stall.ns - zero_ns(listings.all()[place]);
  across_.split({stall.step, 1}, [&](size_t bin, StepRange steps) {
    const std::scoped_lock lock(bin_mutexes_[bin]);
    offer(bin, *lane_bin, steps,
          Cell{.ns = static_cast<float>(ns), .rank = stall.rank, .shared = 1},
          is_sampled ? kUnbounded : zero_error_ns(listings, place));
  });
}

void Canvas::paint_excess(const analysis::Spell& stall) {
  const std::optional<uint32_t> lane_bin = down_.bin_of(stall.rank);
  if (!lane_bin) return;
  const auto ns = static_cast<float>(stall.per_step(stall.excess_ns()));
  across_.split(stall.steps, [&](size_t bin, StepRange steps) {
    const std::scoped_lock lock(bin_mutexes_[bin]);
    // The usual time is an estimate.
    offer(bin, *lane_bin, {steps.first, 1}, Cell{.ns = ns, .rank = stall.rank, .shared = 1},
          kUnbounded);
  });
}

void Canvas::mark_damaged(const Listings& windows, std::span<const Spot> spots) {
  for_each_bin(windows, [&](size_t bin, Range<size_t>) {
    const std::scoped_lock lock(bin_mutexes_[bin]);
    for (const Spot& spot : spots) cells_[bin * down_.count() + spot.bin].damaged = 1;
  });
}

}  // namespace laggard::view
