// Finds spells that one region shows plainly, though the noise of the others hides them in the
// total.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// Such a spell has so many times what the peers take there, and what its rank takes at other times.
constexpr double kPlainly = 2.5;

// The stretch of planes in which a rank lies furthest over its peers, by a large share of each
// step.
std::vector<uint32_t> find_spell(const Band& band, size_t place_of_rank) {
  std::vector<double> evidence(band.replay.planes(), -1);
  for (size_t place = 0; place < band.planes().size(); ++place) {
    const Moment& moment = band.replay.moment(band.planes()[place]);
    const double share =
        band.excess(place)[place_of_rank] * moment.steps.count / std::max(moment.wall_ns, 1.0);
    evidence[band.planes()[place]] = std::clamp(2 * share / kLargeLoss - 1, -1.0, kPlainly);
  }
  return best_range(evidence).members;
}

std::optional<Cause> take_spell(Replay& replay, const Peers& peers, size_t column) {
  const Band band(replay, peers, column);
  std::vector<double> totals(peers.ranks.size());
  for (size_t place = 0; place < band.planes().size(); ++place)
    std::ranges::transform(totals, band.excess(place), totals.begin(), std::plus{});
  const size_t heaviest = std::ranges::max_element(totals) - totals.begin();
  const uint32_t rank = peers.ranks[heaviest];
  const std::vector<uint32_t> planes = find_spell(band, heaviest);
  if (planes.size() <= 2 * kStallSteps || 2 * planes.size() > replay.planes()) return std::nullopt;
  const std::vector<uint32_t> others = others_than(peers, {&rank, 1});
  const auto own =
      replay.by_plane([&](size_t plane) { return replay.sample.line(plane, column)[rank]; });
  const auto theirs =
      replay.by_plane([&](size_t plane) { return largest(replay.read(plane, column, others)); });
  const double usual_ns =
      std::max(mean(pick(theirs, planes)), median(pick(own, all_but(planes, own.size()))));
  if (median(pick(own, planes)) < kPlainly * usual_ns || sum(pick(own, planes)) < kLeastSpellNs)
    return std::nullopt;

  Cause cause = {.finding = {.ranks = {rank}, .column = column},
                 .removals = {{{rank}, {}, {column}}},
                 .peers = &peers,
                 .plain = true};
  replay.date({When::Shape::kSpell, planes}, cause.removals[0], cause.finding);
  cause.finding.work_ns = replay.series.work.mean_ns / replay.series.saved_steps;
  cause.finding.excess_ns = mean(pick(own, planes)) - usual_ns;
  cause.excess_ns = cause.finding.excess_ns * cause.finding.touched_steps;
  replay.take_away(cause.removals[0], [&](size_t plane, size_t, std::span<float> values) {
    values[0] = std::min<float>(values[0], theirs[plane]);
  });
  return cause;
}

}  // namespace

void take_plain_spells(Replay& replay, std::vector<Cause>& causes) {
  const Series& series = replay.series;
  // A spell that fills so many planes of a sample is long enough for the search for slow ranks.
  if (!replay.sample.whole()) return;
  for (const size_t column : replay.phases.pace_columns()) {
    // The exact series rules most regions out.
    std::vector<double> shares;
    for (size_t i = 0; i < series.moments.size(); ++i)
      shares.push_back(series.load_of(i, column).imbalance_ns() /
                       std::max(series.moments[i].wall_ns, 1.0));
    const double least = std::max(kLargeLoss / 2, 2 * median(shares));
    if (std::ranges::count_if(shares, [&](double share) { return share > least; }) <=
        ptrdiff_t{2 * kStallSteps})
      continue;
    for (const Peers& peers : replay.groups) {
      for (size_t found = 0; found < kMostCauses && peers.ranks.size() > 1; ++found) {
        std::optional<Cause> cause = take_spell(replay, peers, column);
        if (!cause) break;
        causes.push_back(std::move(*cause));
      }
    }
  }
}

}  // namespace laggard::analysis
