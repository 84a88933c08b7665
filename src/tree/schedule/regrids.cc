#include "tree/schedule/regrids.h"

#include <algorithm>
#include <numeric>

#include "model/quantile.h"

namespace laggard::tree {
namespace {

// Of the ranks that usually stay in the lists, no more than this share stays through a regrid.
constexpr double kShareThatStays = 0.6;
// Where fewer of a list's ranks usually stay, noise hides a regrid, and makes it cheap.
constexpr double kLeastUsualShare = 0.2;
constexpr size_t kRemembered = 4;
// Two equal distances may be chance, but a wrong guess costs little.
constexpr size_t kLeastSeen = 3;
constexpr uint64_t kLeastPeriod = 5;

// Of the entries in the work regions that ran in both steps.
double share_that_stays(const BlockShape& shape, const Tallies& steps, size_t plane) {
  size_t entries = 0, stayed = 0;
  for (size_t region = 0; region < steps.regions(); ++region) {
    const Tally &before = steps.at(plane - 1, region), &now = steps.at(plane, region);
    if (shape.regions[region].kind != RegionKind::kWork || before.sum_ns == 0 || now.sum_ns == 0)
      continue;
    entries += now.listed;
    for (const RankValue& entry : now.slowest())
      stayed += std::ranges::count(before.slowest(), entry.rank, &RankValue::rank);
  }
  return entries == 0 ? 1 : static_cast<double>(stayed) / static_cast<double>(entries);
}

}  // namespace

std::vector<uint64_t> find_regrids(const BlockShape& shape, const Tallies& steps) {
  std::vector<double> shares;
  for (size_t plane = 1; plane < steps.planes(); ++plane)
    shares.push_back(share_that_stays(shape, steps, plane));
  if (shares.empty()) return {};
  const double usual = quantile(shares, 0.5);
  const std::vector<StepRange> saved = shape.single_steps();
  std::vector<uint64_t> found;
  for (size_t i = 0; i < shares.size() && usual >= kLeastUsualShare; ++i) {
    if (shares[i] <= kShareThatStays * usual) found.push_back(saved[i + 1].first);
  }
  return found;
}

void Regrids::note(std::span<const uint64_t> steps) {
  for (const uint64_t step : steps) {
    if (latest_.empty() || step > latest_.back()) latest_.push_back(step);
  }
  latest_.erase(latest_.begin(), latest_.end() - std::min(latest_.size(), kRemembered));
}

// A regrid at a block's first step is not seen, so a distance may be several periods.
uint32_t Regrids::steps_to_last(uint64_t first, uint32_t most) const {
  if (latest_.size() < kLeastSeen || latest_.back() > first + most) return most;
  uint64_t period = 0;
  for (const uint64_t step : latest_) period = std::gcd(period, step - latest_.front());
  if (period < kLeastPeriod) return most;
  const uint64_t past = (first + most - latest_.back()) % period;
  return 2 * past < most ? most - past : most;
}

}  // namespace laggard::tree
