#include "paths/work_profile.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "paths/layout.h"

namespace laggard::paths {
namespace {

// Samples fall short of the time by chance, and by page faults. This much is taken to be all of it.
constexpr double kFullCoverage = 0.8;
// A meter is known once it has had its share of this much sampling: 900 samples in all. That is for
// stretches that two functions share evenly. The less mixed they are, the fewer samples give the
// same error, down to so many that a function with 3% of the time is hardly missed.
constexpr double kEnoughNs = 20e9;
constexpr double kEvenMix = 0.5;
constexpr double kLeastEnoughNs = 3e9;
// Smaller meters than this are not worth sampling for.
constexpr double kSmallestShare = 0.03;
// Work whose visits have changed in length by this factor may have changed in kind.
constexpr double kChange = 1.5;
constexpr double kKeptAfterChange = 0.2;
constexpr double kRecentNs = 4e9;

// A long visit lasts this many usual visits, and long enough for some ten samples.
constexpr double kLongVisitFactor = 4;
constexpr int64_t kShortestLongVisitNs = 250'000'000;
constexpr size_t kLongVisitsKept = 32;

}  // namespace

void SampledTime::add(const SampledTime& other) {
  for (const auto& [name, time] : other.ns) ns[name] += time;
  expected_ns += other.expected_ns;
}

std::map<Name*, double> SampledTime::shares(Name* rest) const {
  double sampled_ns = 0;
  for (const auto& [name, time] : ns) sampled_ns += time;
  const double whole_ns = std::max({sampled_ns, kFullCoverage * expected_ns, 1.0});
  std::map<Name*, double> shares;
  for (const auto& [name, time] : ns) shares[name] = time / whole_ns;
  if (sampled_ns < whole_ns) shares[rest] += 1 - sampled_ns / whole_ns;
  return shares;
}

double SampledTime::mix() const {
  double alike = 0;
  for (const auto& [name, share] : shares(nullptr)) alike += share * share;
  return 1 - alike;
}

WorkProfile::Meter& WorkProfile::meter_at(uint16_t number) {
  meters_used_ = std::max<size_t>(meters_used_, number + 1);
  return meters_[number];
}

bool WorkProfile::is_unusual(uint16_t number, int64_t visit_ns) const {
  const Meter& meter = meters_[number];
  return visit_ns >= kShortestLongVisitNs && static_cast<double>(visit_ns) * meter.watched_visits >=
                                                 kLongVisitFactor * meter.watched_ns;
}

void WorkProfile::add_visit(uint16_t number, int64_t end_ns, int64_t ns, int64_t watched_ns,
                            const SampledTime& sampled) {
  Meter& meter = meters_[number];
  if (is_unusual(number, ns)) {
    if (long_visits_.size() == kLongVisitsKept) long_visits_.pop_front();
    long_visits_.push_back({number, end_ns - ns, end_ns, sampled});
    if (meter.watched_visits > 0) return;
  }
  meter.sampled.add(sampled);
  meter.watched_ns += static_cast<double>(watched_ns);
  meter.watched_visits += static_cast<double>(watched_ns) / static_cast<double>(ns);
}

void WorkProfile::note_use(uint16_t meter, double ns, double visits) {
  meter_at(meter).recent_ns += ns;
  meter_at(meter).recent_visits += visits;
}

void WorkProfile::note_time(double ns) {
  const double kept = std::exp(-ns / kRecentNs);
  recent_ns_ = (recent_ns_ + ns) * kept;
  for (Meter& meter : used_meters()) {
    meter.recent_ns *= kept;
    meter.recent_visits *= kept;
  }
}

double WorkProfile::enough_ns() {
  double work_ns = 1;
  double mixed_ns = 0;
  for (const Meter& meter : used_meters()) {
    work_ns += meter.recent_ns;
    if (!meter.sampled.ns.empty()) mixed_ns += meter.recent_ns * meter.sampled.mix();
  }
  return std::clamp(kEnoughNs * mixed_ns / work_ns / kEvenMix, kLeastEnoughNs, kEnoughNs);
}

bool WorkProfile::wants_samples(bool sampling) {
  const double needed_ns = enough_ns() * (sampling ? 1 : 0.5);
  bool wanted = false;
  for (Meter& meter : used_meters()) {
    const double share = std::min(1.0, meter.recent_ns / recent_ns_);
    const double visit_ns = meter.recent_ns / meter.recent_visits;
    if (!(share >= kSmallestShare && visit_ns >= 2 * kShortestLoggedVisitNs)) continue;

    const double change = visit_ns * meter.watched_visits / meter.watched_ns;
    if (!sampling && (change > kChange || change < 1 / kChange)) {
      for (auto& [name, ns] : meter.sampled.ns) ns *= kKeptAfterChange;
      meter.sampled.expected_ns *= kKeptAfterChange;
      meter.watched_ns *= kKeptAfterChange;
      meter.watched_visits *= kKeptAfterChange;
    }
    wanted |= meter.watched_ns < share * needed_ns;
  }
  return wanted;
}

// Names may hold any bytes, which a binary form of JSON keeps.
std::string WorkProfile::save() const {
  auto saved = nlohmann::json::array();
  for (size_t number = 0; number < meters_.size(); ++number) {
    const Meter& meter = meters_[number];
    if (meter.watched_visits == 0) continue;
    auto samples = nlohmann::json::array();
    for (const auto& [name, ns] : meter.sampled.ns) {
      const Region& region = name->region;
      samples.push_back({region.name, region.source, name->callers, ns});
    }
    saved.push_back(
        {number, meter.sampled.expected_ns, meter.watched_ns, meter.watched_visits, samples});
  }
  std::string bytes;
  nlohmann::json::to_cbor(saved, bytes);
  return bytes;
}

void WorkProfile::load(const std::string& bytes, Names& names) {
  if (bytes.empty()) return;
  for (const nlohmann::json& entry : nlohmann::json::from_cbor(bytes)) {
    Meter& meter = meters_.at(entry.at(0));
    meter.sampled.expected_ns = entry.at(1);
    meter.watched_ns = entry.at(2);
    meter.watched_visits = entry.at(3);
    for (const nlohmann::json& sample : entry.at(4)) {
      const Region region{.name = sample.at(0), .source = sample.at(1)};
      meter.sampled.ns[names.intern({region, sample.at(2)})] = sample.at(3);
    }
  }
}

}  // namespace laggard::paths
