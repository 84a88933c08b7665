#include "paths/uncertainty.h"

#include <algorithm>
#include <cmath>

#include "paths/evidence.h"

namespace laggard::paths {
namespace {

constexpr double kErrors = 3;
// Time with fewer samples than this for each second had none.
constexpr double kLeastRate = 0.01;

}  // namespace

void Uncertainty::add(uint16_t meter, const Split& split, double ns, double samples,
                      double unexplained, Names& names) {
  if (!(ns > 0)) return;
  const bool is_sampled = samples > kLeastRate * ns / 1e9;
  const double period_ns = is_sampled ? ns / samples : 0;
  const size_t number = std::min<size_t>(meter, kMaxRegions);
  unexplained_ns_[number] += (is_sampled ? unexplained : 1) * ns;
  ByName parts;
  for (const auto& [id, part] : split) {
    Name& name = names.with_id(id);
    if (is_behind(name.region)) continue;
    parts[&name] += part;
    if (name.whole != nullptr) parts[name.whole] += part;
  }
  for (const auto& [name, part] : parts) {
    Tally& tally = tallies_[name];
    tally.ns += ns;
    tally.period_ns += period_ns * ns;
    tally.variance += std::max(part * (1 - part), 0.0) * period_ns * ns;
    tally.meters.set(number);
  }
}

void Uncertainty::add_range(Name& name, double ns) { tallies_[&name].range_ns += ns; }

// Even a name that had every sample may lack the time of a few that went astray by chance.
void Uncertainty::report(Names& names) const {
  for (const auto& [name, tally] : tallies_) {
    const double unseen_ns = kErrors * kErrors * tally.period_ns / (tally.ns + 1);
    const double chance_ns = std::hypot(kErrors * std::sqrt(tally.variance), unseen_ns);
    double open_ns = tally.range_ns;
    for (const auto& [meter, ns] : unexplained_ns_) open_ns += tally.meters[meter] ? ns : 0;
    names.note_error(*name, open_ns + std::min(chance_ns, tally.ns));
  }
}

}  // namespace laggard::paths
