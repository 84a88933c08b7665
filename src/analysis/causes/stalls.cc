// Takes what stands briefly above the low band out of the replay, as one cause on whichever ranks.
#include <algorithm>
#include <map>
#include <set>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/fit/noise.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// A rank is named if it has this share of the stalls' time.
constexpr double kMostOfThem = 0.75;

struct Stall {
  uint32_t rank = 0;
  size_t column = 0;
  float ns = 0;
};

std::vector<Stall> stalls_at(const Band& band, size_t place) {
  const Replay& replay = band.replay;
  const size_t plane = band.planes()[place];
  const std::vector<float> low = band.low(place);
  std::vector<float> above(low.size());
  std::ranges::transform(band.excess(place), low, above.begin(), std::minus{});
  // A few ranks show little of the noise in one step, so some others are taken too.
  std::vector<float> noise = thinned<float>(above, kFewRanks);
  for (size_t other = place + 1; noise.size() < kFewPlanes && other < place + band.planes().size();
       ++other) {
    const std::span<const float> line = band.excess(other % band.planes().size());
    const std::span<const float> last = band.excess((other - 1) % band.planes().size());
    std::ranges::transform(line, last, std::back_inserter(noise), std::minus{});
  }
  const double least_ns =
      std::max(median(noise) + 2 * chance_deviations(kFewRanks) * spread(noise),
               kLargeLoss * std::max(replay.series.recorded_ns / replay.series.saved_steps,
                                     2 * replay.yardstick_ns(plane, std::nullopt, band.peers)));
  std::vector<Stall> stalls;
  for (size_t i = 0; i < above.size(); ++i) {
    if (above[i] > least_ns) stalls.push_back({band.peers.ranks[i], 0, above[i]});
  }
  if (stalls.empty()) return stalls;
  std::vector<float> rises(stalls.size(), -INFINITY);
  for (const size_t column : replay.phases.pace_columns()) {
    const auto usual_ns = static_cast<float>(median(replay.read(plane, column, band.peers.few)));
    for (size_t i = 0; i < stalls.size(); ++i) {
      const float rise = replay.sample.line(plane, column)[stalls[i].rank] - usual_ns;
      if (rise > rises[i]) std::tie(rises[i], stalls[i].column) = std::pair(rise, column);
    }
  }
  return stalls;
}

// A cause that comes and goes is never fitted exactly, and what it leaves is no other.
bool is_known(std::span<const Cause> known, uint32_t rank, uint32_t plane) {
  return std::ranges::any_of(known, [&](const Cause& of) {
    return of.finding.shape != When::Shape::kAlways &&
           2 * of.finding.touched_steps <= of.finding.steps.count + 2 * kStallSteps + 2 &&
           std::ranges::binary_search(of.finding.ranks, rank) &&
           std::ranges::binary_search(of.removals[0].planes, plane);
  });
}

// The usual distance between the stalls of one rank, if most keep to it.
uint64_t period_of(const Replay& replay, const Cause& cause) {
  std::map<uint32_t, uint64_t> last_steps;
  std::vector<double> distances;
  for (const Removal& removal : cause.removals) {
    const uint64_t step = replay.steps()[removal.planes[0]];
    for (const uint32_t rank : removal.ranks) {
      const auto [last, first] = last_steps.emplace(rank, step);
      if (step > last->second + kStallSteps) distances.push_back(step - last->second);
      last->second = step;
    }
  }
  const bool regular = distances.size() >= std::max(2 * last_steps.size(), kFewestPlanes) &&
                       spread(distances) < kYardstickQuantile * median(distances);
  return replay.sample.whole() && regular ? std::llround(median(distances)) : 0;
}

void name_ranks(const Replay& replay, Cause& cause) {
  const std::vector<double> by_rank = cause.by_rank(replay.sample.ranks());
  const auto most = std::ranges::max_element(by_rank);
  const query::Hosts& hosts = replay.trace.hosts();
  if (*most > kMostOfThem * sum(by_rank)) {
    cause.finding.ranks = {static_cast<uint32_t>(most - by_rank.begin())};
  } else if (hosts.names.size() > 1 && cause.removals.size() >= kFewestPlanes) {
    std::vector<double> by_host(hosts.names.size());
    for (const Removal& removal : cause.removals) {
      std::vector<bool> hit(by_host.size());
      for (const uint32_t rank : removal.ranks) hit[hosts.of_rank[rank]] = true;
      for (size_t host = 0; host < hit.size(); ++host) by_host[host] += hit[host] ? 1 : 0;
    }
    const auto top = std::ranges::max_element(by_host);
    if (*top > kMostOfThem * cause.removals.size() && *top > 3 * median(by_host))
      cause.finding.top_host = top - by_host.begin();
  }
}

std::optional<Cause> take_stalls_of(Replay& replay, const Peers& peers,
                                    std::span<const Cause> known) {
  const Band band(replay, peers, std::nullopt);
  if (band.planes().size() <= 2 * kStallSteps) return std::nullopt;
  std::vector<std::vector<Stall>> found(band.planes().size());
  std::vector<uint8_t> tracers(found.size());
  for_each_plane(found.size(), [&](size_t place) {
    found[place] = stalls_at(band, place);
    std::erase_if(found[place],
                  [&](const Stall& of) { return is_known(known, of.rank, band.planes()[place]); });
    // The tracer works at length once in a block.
    const Moment& moment = replay.moment(band.planes()[place]);
    tracers[place] =
        !found[place].empty() && std::ranges::all_of(found[place], [&](const Stall& of) {
          return is_the_tracers(replay.trace.block(moment.block), of.ns);
        });
  });
  Cause cause = {.finding = {.kind = Finding::Kind::kStalls}, .peers = &peers};
  Finding& finding = cause.finding;
  std::vector<uint32_t> planes;
  std::vector<float> lengths;
  std::set<uint32_t> excused;  // Blocks.
  for (size_t place = 0; place < found.size(); ++place) {
    const std::vector<Stall>& stalls = found[place];
    const uint32_t plane = band.planes()[place];
    if (stalls.empty() || replay.weights()[plane] == 0) continue;
    if (tracers[place] != 0 && excused.insert(replay.moment(plane).block).second) continue;
    planes.push_back(plane);
    Removal& removal =
        cause.removals.emplace_back(Removal{{}, {plane}, {}, {replay.weights()[plane]}});
    for (const Stall& stall : stalls) {
      removal.ranks.push_back(stall.rank);
      if (std::ranges::count(removal.columns, stall.column) == 0)
        removal.columns.push_back(stall.column);
    }
    replay.take_away(removal, [&](size_t, size_t column, std::span<float> values) {
      for (size_t i = 0; i < values.size(); ++i)
        values[i] -= stalls[i].column == column ? std::min(stalls[i].ns, values[i]) : 0;
    });
    lengths.push_back(largest(removal.ns));
  }
  if (planes.empty()) return std::nullopt;
  const When when = replay.pattern_of(planes);
  replay.date(when, finding);
  finding.shape = when.shape;
  finding.period = when.period > 0 ? when.period : period_of(replay, cause);
  finding.excess_ns = median(lengths);
  name_region(replay.trace, cause.by_column(replay.sample.columns()), finding);
  name_ranks(replay, cause);
  return cause;
}

}  // namespace

void take_stalls(Replay& replay, std::vector<Cause>& causes) {
  for (const Peers& peers : replay.groups) {
    std::optional<Cause> stalls = take_stalls_of(replay, peers, causes);
    // Sets that stall as others do are merely those whose turn came more often.
    std::vector<Finding> brief;
    const auto is_brief = [&](const Cause& of) {
      return of.peers == &peers && of.finding.kind == Finding::Kind::kOverloaded &&
             (of.finding.shape == When::Shape::kScattered ||
              (of.finding.touched_steps <= kStallSteps && of.finding.ranks.size() == 1));
    };
    for (const Cause& cause : causes) {
      if (is_brief(cause)) brief.push_back(cause.finding);
    }
    if (stalls) brief.push_back(stalls->finding);
    const size_t absorbed = std::erase_if(causes, [&](const Cause& cause) {
      const Finding& own = cause.finding;
      const auto is_alike = [&](const Finding& of) {
        return of.column == own.column && std::abs(std::log2(of.excess_ns / own.excess_ns)) < 1;
      };
      if (!is_brief(cause) || std::ranges::count_if(brief, is_alike) < 2) return false;
      replay.put_back(cause);
      return true;
    });
    if (absorbed > 0 && stalls) replay.put_back(*stalls);
    if (absorbed > 0) stalls = take_stalls_of(replay, peers, causes);
    if (stalls) causes.push_back(std::move(*stalls));
  }
}

}  // namespace laggard::analysis
