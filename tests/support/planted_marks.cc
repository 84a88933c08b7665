// Marks a report against what was planted.
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>
#include <map>

#include "support/planted_run.h"

namespace laggard::testing {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kWorthNaming = 0.03;
constexpr double kPriceTolerance = 0.2;
// The share that the ranks named and those planted must have in common.
constexpr double kSameRanks = 0.8;
// As shares of the run, how far off an end may be. A drift has no sharp start.
constexpr double kTimeTolerance = 0.03;
constexpr double kDriftTolerance = 0.3;
// One peer may be as lucky as the blamed rank was unlucky.
constexpr size_t kPeersDrawn = 8;

double likeness(const std::vector<uint32_t>& a, const std::vector<uint32_t>& b) {
  std::vector<uint32_t> common;
  std::ranges::set_intersection(a, b, std::back_inserter(common));
  return static_cast<double>(common.size()) / (a.size() + b.size() - common.size());
}

}  // namespace

bool PlantedRun::matches(const Json& finding, const PlantedCause& cause, std::string& flaw) const {
  if (likeness(finding["ranks"], cause.ranks) < kSameRanks) return false;
  const auto is_named = [&](size_t column) { return finding["region"] == regions()[column].name; };
  if (std::ranges::none_of(cause.columns, is_named) &&
      !(cause.columns.size() > 1 && finding["region"].is_null()))
    flaw = "region";
  const auto raised = [](float strength) { return strength > 0; };
  const auto first = std::ranges::find_if(cause.strength, raised) - cause.strength.begin();
  const auto end =
      cause.strength.rend() - std::find_if(cause.strength.rbegin(), cause.strength.rend(), raised);
  const int64_t said_first = finding["first_step"];
  const int64_t said_end = said_first + finding["steps"].get<int64_t>();
  const double tolerance = std::max<double>(kTimeTolerance * steps_, options_.window_steps);
  if (std::abs(said_first - first) >
          (cause.when == "drift" ? kDriftTolerance * steps_ : tolerance) ||
      std::abs(said_end - end) > tolerance ||
      (cause.period != 0 && finding["period"] != cause.period))
    flaw = "time";
  return true;
}

double PlantedRun::saving_in_noise(const Json& finding, unsigned removed) const {
  const std::vector<uint32_t> named = finding["ranks"];
  if (named.empty()) return 0;
  const RankRange group =
      *std::ranges::find_if(groups_, [&](RankRange of) { return of.contains(named[0]); });
  std::vector<uint32_t> peers;
  for (uint32_t rank = group.first; rank < group.end(); ++rank) {
    if (!std::ranges::binary_search(named, rank)) peers.push_back(rank);
  }
  if (peers.empty()) return 0;
  PlantedRun calm = *this;
  const size_t first = finding["first_step"];
  const size_t columns = link_column() + 1;
  double calm_ns = 0;
  for (size_t draw = 0; draw < kPeersDrawn; ++draw) {
    for (const uint32_t rank : named) {
      const uint32_t peer = peers[calm.below(peers.size())];
      for (size_t column = 0; column < columns; ++column) {
        for (size_t step = first; step < first + finding["steps"].get<size_t>(); ++step) {
          float* line = &calm.values_[(step * columns + column) * options_.ranks];
          line[rank] = line[peer];
        }
      }
    }
    calm_ns += calm.play(removed, nullptr) / kPeersDrawn;
  }
  return (play(removed, nullptr) - calm_ns) / play(0, nullptr);
}

Marks PlantedRun::mark(const Json& report) const {
  std::map<unsigned, double> walls;
  const auto wall_ns = [&](unsigned removed) {
    return walls.contains(removed) ? walls[removed] : walls[removed] = play(removed, nullptr);
  };
  const auto saving = [&](unsigned removed, size_t cause) {
    return (wall_ns(removed) - wall_ns(removed | 1U << cause)) / wall_ns(0);
  };

  Marks marks;
  unsigned removed = 0;
  for (const Json& finding : report["findings"]) {
    std::string flaw;
    size_t cause = 0;
    while (cause < causes_.size() &&
           ((removed >> cause & 1) != 0 || !matches(finding, causes_[cause], flaw)))
      ++cause;
    const double said = finding["lost_ns"].get<double>() / wall_ns(0);
    if (cause == causes_.size()) {
      const bool blames = finding["kind"] != "uneven_load" &&
                          (finding["kind"] != "stalls" || !finding["ranks"].empty());
      if (!blames) continue;
      const double held = saving_in_noise(finding, removed);
      const bool true_of_noise = std::abs(said - held) <= kPriceTolerance * held;
      ++marks.unplanted;
      marks.true_of_noise += true_of_noise ? 1 : 0;
      marks.remarks += fmt::format("unplanted finding of {:.3f}, {} the noise holds {:.3f}; ", said,
                                   true_of_noise ? "and" : "but", held);
      continue;
    }
    const double truth = saving(removed, cause);
    removed |= 1U << cause;
    if (truth < kWorthNaming) continue;
    ++marks.causes;
    marks.named += flaw.empty() ? 1 : 0;
    if (flaw.empty() && std::abs(said - truth) > kPriceTolerance * truth)
      flaw = fmt::format("price {:.3f} for {:.3f}", said, truth);
    marks.priced += flaw.empty() ? 1 : 0;
    if (!flaw.empty()) marks.remarks += fmt::format("cause {}: wrong {}; ", cause, flaw);
  }
  // A cause that was missed counts if it is worth naming once all the others are fixed.
  const unsigned all = (1U << causes_.size()) - 1;
  for (size_t cause = 0; cause < causes_.size(); ++cause) {
    const double truth =
        std::max(saving(all & ~(1U << cause), cause), saving(removed & ~(1U << cause), cause));
    if ((removed >> cause & 1) != 0 || truth < kWorthNaming) continue;
    ++marks.causes;
    marks.remarks += fmt::format("cause {}: missed {:.3f}; ", cause, truth);
  }
  return marks;
}

}  // namespace laggard::testing
