#include "summary/joint_lags.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>

#include "model/quantile.h"
#include "model/sequences.h"
#include "model/vectorised.h"
#include "summary/stalls.h"

namespace laggard {
namespace {

// Fewer planes do not show what is usual.
constexpr size_t kLeastPlanes = 8;
constexpr size_t kSidePlanes = 5;
constexpr size_t kSampledRanks = 128;
// A region takes part from 1.7 times its usual time, which noise seldom takes from a threefold one.
constexpr int kRaised = 3 * kLevelsPerDoubling / 4;
// The evidence is a logarithm of odds. Each region pays for being one among dozens, and none is
// enough alone.
constexpr float kPriceOfARegion = 3.5;
constexpr float kMostEvidenceOfARegion = 9;
constexpr float kLeastEvidence = 12;
// A lag adds this share of its rank's work in an average step, or else this much.
constexpr double kLeastShare = 0.05;
constexpr double kEnoughNs = 50e6;
// If one region has this share of the excess, the lag is that region's own.
constexpr double kOneRegionsShare = 0.8;
// A rank with more is following a rhythm.
constexpr size_t kMostLagsOfARank = 3;

// One region's lines, and what is usual in them.
struct Lines {
  Lines(std::span<const Level> all, const Sheet& sheet) : levels(all), mean(sheet.ranks) {
    std::vector<Level> least(all.begin(), all.begin() + static_cast<ptrdiff_t>(sheet.ranks));
    for (size_t plane = 0; plane < sheet.planes; ++plane) {
      for (size_t rank = 0; rank < sheet.ranks; ++rank) {
        mean[rank] += at(plane, rank);
        least[rank] = std::min(least[rank], at(plane, rank));
      }
    }
    std::vector<size_t> sample;
    for (size_t rank = 0; rank < sheet.ranks; ++rank) {
      mean[rank] = least[rank] > 0 ? mean[rank] / sheet.planes : INFINITY;
      if (least[rank] > 0 && rank % (sheet.ranks / kSampledRanks | 1) == 0) sample.push_back(rank);
    }
    if (sample.empty()) return;
    std::vector<float> deviations;
    for (size_t plane = 0; plane < sheet.planes; ++plane) {
      const auto over = mapped(sample, [&](size_t rank) { return at(plane, rank) - mean[rank]; });
      common.push_back(quantile(over, 0.5));
      if (plane % kLeastPlanes != 0) continue;
      for (const float own : over) deviations.push_back(std::abs(own - common.back()));
    }
    constexpr double kWithinOneDeviation = 0.683;
    noise = std::max(quantile(std::move(deviations), kWithinOneDeviation), 1.0F);
  }

  Level at(size_t plane, size_t rank) const { return levels[plane * mean.size() + rank]; }

  std::span<const Level> levels;
  std::vector<float> mean;    // Of each rank. Infinite for one that skips the region at times.
  std::vector<float> common;  // What all ranks rose by in each plane. Empty if all skip it.
  float noise = 1;
  uint32_t region = 0;
};

LAGGARD_VECTORISED void add_evidence(std::span<const Level> line, const float* __restrict mean,
                                     float common, float noise, float* __restrict evidence) {
  const float scale = 0.5F / (noise * noise);
  for (size_t i = 0; i < line.size(); ++i) {
    const float over = std::max(line[i] - mean[i] - common, 0.0F);
    const float own =
        std::clamp(over * over * scale - kPriceOfARegion, 0.0F, kMostEvidenceOfARegion);
    evidence[i] += over >= kRaised ? own : 0;
  }
}

// By the higher of the rank's two sides, so that load which comes or goes is no lag.
int height_over_sides(const Lines& lines, size_t planes, size_t plane, size_t rank) {
  float height = INFINITY;
  for (const auto side : {indexes(plane - std::min(plane, kSidePlanes), plane),
                          indexes(plane + 1, std::min(plane + 1 + kSidePlanes, planes))}) {
    if (side.empty()) continue;
    const auto over = mapped(side, [&](size_t other) {
      return lines.at(plane, rank) - lines.at(other, rank) -
             std::max(lines.common[plane] - lines.common[other], 0.0F);
    });
    height = std::min(height, quantile(over, 0.5));
  }
  return static_cast<int>(height);
}

// The rank's raised regions in that plane, if they make a lag.
std::vector<Excursion> parts_of_lag(const Sheet& sheet, std::span<const Lines> regions,
                                    uint32_t plane, uint32_t rank) {
  std::vector<Excursion> parts;
  for (const Lines& lines : regions) {
    if (lines.at(plane, rank) - lines.mean[rank] - lines.common[plane] < kRaised) continue;
    const int height = height_over_sides(lines, sheet.planes, plane, rank);
    if (height < kRaised) continue;
    const double ns = sheet.work_ns(lines.region, plane, rank), usual_ns = ns / ratio_of(height);
    parts.push_back({.rank = rank,
                     .region = lines.region,
                     .planes = {plane, 1},
                     .usual_of_plane = {static_cast<float>(usual_ns)},
                     .ns = ns,
                     .usual_ns = usual_ns});
  }
  if (parts.size() < 2) return {};
  // The part that stands out most names the lag.
  std::ranges::sort(parts, std::greater{}, [](const Excursion& of) {
    return severity_of(of.ns, of.usual_ns, of.excess_ns());
  });
  const double excess_ns = sum_of(parts, [](const Excursion& of) { return of.excess_ns(); });
  double work_ns = -excess_ns;
  for (size_t region = 0; region < sheet.regions; ++region)
    work_ns +=
        sum_of(indexes(sheet.planes), [&](size_t of) { return sheet.work_ns(region, of, rank); });
  const bool matters = excess_ns >= std::min(kLeastShare * work_ns / sheet.planes, kEnoughNs);
  if (!matters || std::ranges::max(parts, {}, &Excursion::excess_ns).excess_ns() >=
                      kOneRegionsShare * excess_ns)
    return {};
  return parts;
}

// `own` are the rank's excursions so far. Those that last longer stay what they are.
void join(std::vector<Excursion> parts, std::vector<Excursion>& own) {
  for (const Excursion& other : own) {
    if (parts.empty() || !other.planes.overlaps(parts[0].planes)) continue;
    if (other.elsewhere_ns > 0) return;
    if (other.planes.count > 1)
      std::erase_if(parts, [&](const Excursion& of) { return of.region == other.region; });
  }
  if (parts.size() < 2) return;
  // Other parts that stand out alone stay beside it, and the reader lists them under their names.
  std::erase_if(own, [&](const Excursion& of) {
    return of.planes == parts[0].planes && of.region == parts[0].region;
  });
  Excursion& lag = own.emplace_back(parts[0]);
  lag.lone = true;
  for (const Excursion& other : std::span(parts).subspan(1)) lag.elsewhere_ns += other.excess_ns();
}

}  // namespace

void add_joint_lags(const Sheet& sheet, std::span<const std::vector<Level>> levels,
                    std::vector<Excursion>& found) {
  if (sheet.planes < kLeastPlanes || !sheet.peers) return;
  std::vector<Lines> regions;
  std::vector<float> evidence(sheet.planes * sheet.ranks);
  for (uint32_t region = 0; region < levels.size(); ++region) {
    if (levels[region].empty()) continue;
    Lines lines(levels[region], sheet);
    if (lines.common.empty()) continue;
    lines.region = region;
    for (size_t plane = 0; plane < sheet.planes; ++plane) {
      add_evidence(lines.levels.subspan(plane * sheet.ranks, sheet.ranks), lines.mean.data(),
                   lines.common[plane], lines.noise, &evidence[plane * sheet.ranks]);
    }
    regions.push_back(std::move(lines));
  }

  auto loads = mapped(levels, [&](const auto& lines) { return MovingLoad(lines, sheet.ranks); });
  std::map<uint32_t, std::vector<std::vector<Excursion>>> lags_of_rank;
  for (size_t place = 0; place < evidence.size(); ++place) {
    if (evidence[place] < kLeastEvidence) continue;
    auto& lags = lags_of_rank[place % sheet.ranks];
    if (lags.size() > kMostLagsOfARank) continue;
    auto parts = parts_of_lag(sheet, regions, place / sheet.ranks, place % sheet.ranks);
    if (!parts.empty() && !loads[parts[0].region].explains(parts[0].rise()))
      lags.push_back(std::move(parts));
  }
  std::map<uint32_t, std::vector<Excursion>> by_rank;
  for (Excursion& excursion : found) by_rank[excursion.rank].push_back(std::move(excursion));
  for (const auto& [rank, lags] : lags_of_rank) {
    if (lags.size() > kMostLagsOfARank) continue;
    for (const std::vector<Excursion>& parts : lags) join(parts, by_rank[rank]);
  }
  found.clear();
  for (const auto& [rank, own] : by_rank) append(found, own);
}

}  // namespace laggard
