#include "analysis/causes/dealing.h"

#include <algorithm>

#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// A rank's work varies by at most this factor through noise. More is a stall or a load of its own.
constexpr float kMostSwing = 1.5F;

// A rank that gets some of the work.
struct Receiver {
  uint32_t rank = 0;
  float room_ns = 0;  // What it gets in a usual step.
  float own_ns = 0;   // And what it has there already.

  // The new work varies from step to step as its own does, unless it has too little to go by.
  float claim(std::span<const float> ns) const {
    return room_ns *
           (own_ns > room_ns ? std::clamp(ns[rank] / own_ns, 1 / kMostSwing, kMostSwing) : 1);
  }
};

// The level to which `ns` raises the lowest of these.
double level_with(std::vector<double> levels, double ns) {
  std::ranges::sort(levels);
  double level = INFINITY;
  for (size_t count = 0; const double of : levels) level = std::min(level, (ns += of) / ++count);
  return level;
}

// A rank is light if it is so at the times at which there is work to deal
// out. Empty if the phase has none.
std::vector<Receiver> receivers_in(const Replay& replay, const Replay::Change& extra, bool taken,
                                   std::span<const uint32_t> planes, size_t phase,
                                   std::span<const uint32_t> sharers) {
  std::vector<double> levels(sharers.size());
  double weights = 0;
  double dealt_ns = 0;
  for (const size_t plane : planes) {
    std::vector<float> own(replay.sample.ranks());
    extra(plane, phase, own);
    const double ns = sum(own);
    if (ns <= 0) continue;
    const double weight = replay.weights()[plane] * ns;
    // A partitioner goes by the work, so it does not spare a rank that has a slow link.
    const std::vector<float> all = replay.work_of(plane, phase);
    for (size_t i = 0; const uint32_t rank : sharers)
      levels[i++] += weight * (all[rank] - (taken ? 0 : own[rank]));
    weights += weight;
    dealt_ns += weight * ns;
  }
  std::vector<Receiver> receivers;
  const double level = level_with(levels, dealt_ns);
  for (size_t i = 0; i < sharers.size() && weights > 1; ++i) {
    if (levels[i] < level)
      receivers.push_back({sharers[i], static_cast<float>((level - levels[i]) / weights),
                           static_cast<float>(levels[i] / weights)});
  }
  return receivers;
}

}  // namespace

Replay::Change dealt_to_others(const Replay& replay, const Cause& cause, bool taken) {
  const std::vector<uint32_t> sharers =
      cause.sharers >= replay.rank_count() ? ranks_of(replay.groups) : cause.peers->ranks;
  const Replay::Change extra = replay.shifted(cause, 1);
  // A slow group gets ranks from the others, so all have more. So have all under load that moves.
  const bool is_of_set = cause.finding.claim && cause.kind() != Finding::Kind::kSlowGroup;
  const auto planes = thinned<uint32_t>(
      flattened(mapped(cause.removals, &Removal::planes)),
      is_of_set ? std::max(kFewPlanes, kFewestPlanes * kFewValues / sharers.size()) : 0);
  return [=, receivers = query::parallel_map(replay.phase_count(), [&](size_t phase) {
               return receivers_in(replay, extra, taken, planes, phase, sharers);
             })](size_t plane, size_t phase, std::span<float> ns) {
    std::vector<float> own(ns.size());
    extra(plane, phase, own);
    const auto all_ns = static_cast<float>(sum(own));
    if (all_ns == 0) return;
    if (receivers[phase].empty()) {
      for (const uint32_t rank : sharers) ns[rank] += all_ns / static_cast<float>(sharers.size());
    }
    const auto claims_ns = static_cast<float>(
        sum_of(receivers[phase], [&](const Receiver& of) -> double { return of.claim(ns); }));
    for (const Receiver& of : receivers[phase]) ns[of.rank] += all_ns * of.claim(ns) / claims_ns;
  };
}

}  // namespace laggard::analysis
