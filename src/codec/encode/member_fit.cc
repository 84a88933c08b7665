#include "codec/encode/member_fit.h"

#include "codec/decode/frozen/algebra.h"

namespace laggard::codec {
namespace {

constexpr int kRounds = 4;

// The rank that each one waits for, as a float. A rank that lacks a neighbour gets itself, which
// takes it out of the fit.
void find_sources(ConstLine clock, const Phase& phase, Line latest, Line sources) {
  find_latest(clock, phase, 0, latest);
  const auto own = [](size_t i) { return static_cast<float>(static_cast<int32_t>(i)); };
  fill(sources, own);
  for_neighbours(phase, clock.size(), [=](size_t rank, size_t other) {
    sources[rank] = clock[other] == latest[rank] ? own(other) : sources[rank];
  });
  const size_t reach = std::ranges::max(phase.distances);
  for (size_t i = 0; i < reach; ++i) {
    sources[i] = own(i);
    sources[clock.size() - 1 - i] = own(clock.size() - 1 - i);
  }
}

}  // namespace

// Once it is known whom each rank waits for, its wait is linear in the regions. A better clock then
// shows that more surely, so a few rounds settle it.
std::vector<float> fit_member_changes(const Phase& phase, std::span<const PhaseSample> samples) {
  const size_t count = samples[0].regions.size();
  const size_t ranks = samples[0].clock.size();
  thread_local Lines lines;
  lines.reshape(count + 3, ranks);
  const Line clock = lines[count];
  const Line error = lines[count + 1];
  const Line sources = lines[count + 2];
  // How much later than each rank the one that it waits for is, in this line.
  const auto find_lead = [&](ConstLine line, Line lead) {
    if (phase.distances.empty()) return fill(lead, [=](size_t i) { return -line[i]; });
    for (size_t i = 0; i < ranks; ++i) lead[i] = line[static_cast<int32_t>(sources[i])] - line[i];
  };
  std::vector<float> changes(count);
  const int rounds = phase.distances.empty() ? 1 : kRounds;  // Only neighbours are in doubt.
  for (int round = 0; round < rounds; ++round) {
    SquareMatrix gram(count);
    std::vector<float> products(count);
    for (const PhaseSample& sample : samples) {
      std::ranges::copy(sample.clock, clock.begin());
      for (size_t a = 0; a < count; ++a) add_scaled(clock, changes[a], sample.regions[a]);
      if (!phase.distances.empty()) find_sources(clock, phase, error, sources);
      find_lead(clock, error);
      const float shortest = phase.distances.empty() ? 0 : std::ranges::min(sample.wait);
      fill(error, [=, wait = sample.wait](size_t i) { return wait[i] - shortest - error[i]; });
      for (size_t a = 0; a < count; ++a) {
        find_lead(sample.regions[a], lines[a]);
        products[a] += dot(lines[a], error);
        for (size_t b = 0; b <= a; ++b) gram(b, a) = gram(a, b) += dot(lines[a], lines[b]);
      }
    }
    add_scaled(changes, 1, solve(std::move(gram), std::move(products)));
  }
  return changes;
}

}  // namespace laggard::codec
