#include "analysis/sample/rhythm.h"

#include <algorithm>

#include "analysis/sample/ticks.h"
#include "query/selection.h"

namespace laggard::analysis {
namespace {

constexpr size_t kFewestSpells = 4;
// A lead comes and goes within a step, so each tick is averaged with so many on either side.
constexpr size_t kReach = 2;
// A spell begins and ends within this share of its length of where the rhythm has it.
constexpr double kMostOffBeat = 0.35;
// Between the spells, the ranks have under this share of their lead.
constexpr double kMostBetween = 0.1;
// A pause with fewer waits may be the rest of the step that the spell is part of.
constexpr double kLeastWaitsBetween = 8;

}  // namespace

std::optional<Rhythm> find_rhythm(const Replay& replay, std::span<const size_t> columns,
                                  std::span<const uint32_t> ranks,
                                  std::span<const uint32_t> peers) {
  if (!replay.series.in_ticks() || !replay.sample.whole() || replay.is_summed() || peers.empty())
    return std::nullopt;
  const std::vector<double> leads = replay.by_plane([&](size_t of) {
    return (mean(replay.recorded.totals(of, columns, ranks)) -
            median(replay.recorded.totals(of, columns, peers))) /
           std::max(replay.moment(of).wall_ns, 1.0);
  });
  const auto calm = mapped(indexes(leads.size()), [&](size_t i) {
    const size_t first = i - std::min(i, kReach);
    return mean(std::span(leads).subspan(first, std::min(i + kReach + 1, leads.size()) - first));
  });
  Rhythm found = {filtered(replay.all_planes(), [&, split = best_split(calm)](uint32_t of) {
    return calm[of] > split;
  })};
  const std::vector<RankRange> spells = query::ranges_of(found.planes);
  if (spells.size() < kFewestSpells ||
      std::abs(mean(pick(leads, all_but(found.planes, leads.size())))) >
          kMostBetween * mean(pick(leads, found.planes)))
    return std::nullopt;

  // When each plane began, and when the last ended.
  std::vector<double> times_ns = {0};
  for (const uint32_t plane : replay.all_planes())
    times_ns.push_back(times_ns.back() + replay.moment(plane).wall_ns);
  const double first_ns = times_ns[spells[0].first];
  const double ticks = spells.back().end() - spells[0].first;
  const double tick_ns = (times_ns[spells.back().end()] - first_ns) / ticks;
  found.period =
      std::llround((times_ns[spells.back().first] - first_ns) / (spells.size() - 1) / tick_ns);
  const double length_ns =
      median(mapped(spells, [&](RankRange of) { return times_ns[of.end()] - times_ns[of.first]; }));
  for (size_t i = 0; const RankRange spell : spells) {
    const double due_ns = first_ns + i++ * found.period * tick_ns;
    const double due_end_ns = std::min(due_ns + length_ns, times_ns.back());
    if (std::max(std::abs(times_ns[spell.first] - due_ns),
                 std::abs(times_ns[spell.end()] - due_end_ns)) > kMostOffBeat * length_ns)
      return std::nullopt;
  }
  const double waits = sum_of(indexes(spells[0].end(), spells[1].first), [&](size_t of) {
    return waits_a_tick(replay.trace, replay.moment(of));
  });
  if (waits < kLeastWaitsBetween || found.period * tick_ns - length_ns < kLeastSpellNs)
    return std::nullopt;
  return found;
}

}  // namespace laggard::analysis
