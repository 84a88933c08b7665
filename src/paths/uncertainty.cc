#include "paths/uncertainty.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace laggard::paths {
namespace {

constexpr double kErrors = 3;
// Where a total has left the samples' own by more than chance, it can be that much further off.
constexpr double kErrorsBeyondSamples = 2;

// A function's idle threads count with it here, since samples do not show those as such.
Name* counted_as(Name* name) {
  return name->region.nature == Nature::kIdleThreads && name->made_by != nullptr ? name->made_by
                                                                                 : name;
}

}  // namespace

void SampledTime::add(const Evidence& evidence, double ns, uint16_t meter) {
  double& unseen_ns = unseen_ns_[std::min<size_t>(meter, kMaxMeters)] += ns;
  if (!(evidence.expected > 0)) return;
  const double period_ns = ns / evidence.expected;
  const auto count = [&](Name* name, double least, double most) {
    by_name_[name].least_ns += least * period_ns;
    by_name_[name].most_ns += most * period_ns;
  };
  for (const auto& [name, samples] : evidence.running) {
    if (name == nullptr) continue;
    unseen_ns -= samples * period_ns;
    const double variance =
        samples * std::max(1 - samples / evidence.expected, 0.0) * period_ns * period_ns;
    variances_[counted_as(name)] += variance;
    if (name->whole != nullptr) variances_[name->whole] += variance;
    count(counted_as(name), counted_as(name) == name ? samples : 0, samples);
    if (name->whole != nullptr) count(name->whole, samples, samples);
  }
  for (const auto& [name, samples] : evidence.beside) count(name, 0, samples);

  unplaced_sleep_ns_ += evidence.slept() * period_ns;
  ByName places = evidence.blocked;
  for (const auto& [name, more] : evidence.checked) places[name] += more;
  double peeks = 0;
  for (const auto& [name, more] : places) peeks += more;
  if (peeks < 1 || !(period_ns > 0)) return;
  ByName shares;
  for (const auto& [name, own] : places) shares[name] = own / peeks;
  note_moves(std::move(shares));
  const double worth = std::exchange(unplaced_sleep_ns_, 0) / period_ns / peeks;
  for (const auto& [name, own] : places) {
    if (name == nullptr) continue;
    unseen_ns -= std::min(own * worth, own / peeks * evidence.slept()) * period_ns;
    sleep_variances_[counted_as(name)] += own * std::pow(worth * period_ns, 2);
    count(counted_as(name), counted_as(name) == name ? own * worth : 0, own * worth);
  }
}

std::optional<double> SampledTime::unseen_ns(const Meters& meters) const {
  std::optional<double> sum;
  for (const auto& [meter, ns] : unseen_ns_) {
    if (meters[meter]) sum = sum.value_or(0) + ns;
  }
  return sum ? std::optional(std::max(*sum, 0.0)) : sum;
}

double SampledTime::variance(Name* name) const {
  return value_of(variances_, name) +
         (sleep_variances_.size() > 1 ? value_of(sleep_variances_, name) : 0);
}

void SampledTime::note_moves(ByName shares) {
  ByName changes = std::exchange(sleep_shares_, std::move(shares));
  if (changes.empty()) return;
  for (const auto& [name, share] : sleep_shares_) changes[name] -= share;
  for (const auto& [name, change] : changes) {
    if (2 * std::abs(change) >= 1)
      moved_sleep_ns_[name] = std::max(moved_sleep_ns(name), unplaced_sleep_ns_);
  }
}

double SampledTime::moved_sleep_ns(Name* name) const { return value_of(moved_sleep_ns_, name); }

ByName shares_by_function(const Split& split, Names& names) {
  ByName shares;
  for (const auto& [id, part] : split) {
    Name* name = counted_as(&names.with_id(id));
    if (is_behind(name->region)) continue;
    shares[name] += part;
    if (name->whole != nullptr) shares[name->whole] += part;
  }
  return shares;
}

void Booking::allow(const ByName& way) {
  const bool is_first = shares.empty();
  for (const auto& [name, share] : way) shares.try_emplace(name, is_first ? share : 0, share);
  for (auto& [name, bounds] : shares) {
    const double share = value_of(way, name);
    bounds = {std::min(bounds.first, share), std::max(bounds.second, share)};
  }
}

void Uncertainty::add_booked(const Booking& booking) {
  for (const auto& [name, bounds] : booking.shares) {
    tallies_[name].booked.least_ns += bounds.first * booking.ns;
    tallies_[name].booked.most_ns += bounds.second * booking.ns;
  }
}

void Uncertainty::add_late(const Split& split, double ns, Names& names) {
  has_late_ = true;
  for (const auto& [name, share] : shares_by_function(split, names))
    tallies_[name].late_ns += share * ns;
}

void Uncertainty::add(uint16_t meter, const Split& split, double ns, double samples,
                      double unexplained, Names& names) {
  if (!(ns > 0)) return;
  const double sampled_ns = std::min(ns, samples * longest_period_ns_);
  const double period_ns = sampled_ns > 0 ? sampled_ns / samples : 0;
  const size_t number = std::min<size_t>(meter, kMaxMeters);
  unexplained_ns_[number] += unexplained * sampled_ns + (ns - sampled_ns);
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
    tally.period_ns += period_ns * sampled_ns;
    tally.variance += std::max(part * (1 - part), 0.0) * period_ns * sampled_ns;
    tally.meters.set(number);
  }
}

void Uncertainty::add_range(Name& name, double ns) { tallies_[&name].range_ns += ns; }

// Even a name that had every sample may lack the time of a few that went astray by chance.
// A division is kept until samples surely show another, so a function that begins or ends gets
// more or less than its samples say, by an amount that no rule bounds. It is measured instead.
// That also bounds what it lacks of the unexplained time, as far as samples fell in that.
void Uncertainty::report(Names& names, const SampledTime& sampled) const {
  for (const auto& [name, bounds] : sampled.by_name()) {
    if (!tallies_.contains(name)) names.note_error(*name, bounds.least_ns);
  }
  for (const auto& [name, tally] : tallies_) {
    const double unseen_ns = kErrors * kErrors * tally.period_ns / (tally.ns + 1);
    const double variance = std::max(tally.variance, sampled.variance(name));
    const double chance_ns =
        std::min(std::hypot(kErrors * std::sqrt(variance), unseen_ns, sampled.moved_sleep_ns(name)),
                 tally.ns);
    const auto found = sampled.by_name().find(name);
    auto [least_ns, most_ns] =
        found != sampled.by_name().end() ? found->second : SampledTime::Bounds{};
    if (name->nature() == Nature::kOffProcessor || name->region.nature == Nature::kInGpuLibrary)
      most_ns += sampled.unplaced_sleep_ns();
    double departure_ns =
        std::max(least_ns - tally.booked.least_ns, tally.booked.most_ns - most_ns);
    if (has_late_)
      departure_ns = std::max({departure_ns, least_ns - tally.late_ns, tally.late_ns - most_ns});
    double open_ns = 0;
    for (const auto& [meter, ns] : unexplained_ns_) open_ns += tally.meters[meter] ? ns : 0;
    if (const std::optional<double> missed_ns = sampled.unseen_ns(tally.meters))
      open_ns = std::min(open_ns, departure_ns + *missed_ns);
    open_ns += tally.range_ns;
    if (name->region.kind == RegionKind::kWork) open_ns = std::max(open_ns, unwatched_ns_);
    names.note_error(*name, std::max(open_ns + chance_ns,
                                     departure_ns + kErrorsBeyondSamples / kErrors * chance_ns));
  }
}

}  // namespace laggard::paths
