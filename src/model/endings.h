// What a trace keeps of ends besides their steps: when and where ranks died, and the time that they
// spent after their last steps. Leaves, the root and readers all join these lists alike. Pure
// functions.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/block_shape.h"
#include "model/range.h"

namespace laggard {

// Ranks that died at about one time, or ended then with an unknown status. In a trace, times are
// since the run's start.
struct Death {
  std::vector<RankRange> ranks;
  int64_t earliest_ns = 0;             // All of them lived until then.
  std::optional<int64_t> latest_ns{};  // None lived longer. Empty if that is not known.
  // The innermost open region, which is empty if none was. No value if they were in several.
  std::optional<std::string> region{};
  bool status_unknown = false;  // Of some or all of them, which may therefore not have died.

  bool operator==(const Death&) const = default;
};

// No sum of a time and a span overflows within these. The span is two years.
inline constexpr int64_t kLongestLifeNs = int64_t{1} << 56;
inline constexpr int64_t kLatestDeathNs = INT64_MAX - kLongestLifeNs;

// Deaths that follow each other more closely are one event, such as a launcher ending a job.
inline constexpr int64_t kDeathsApartNs = 200'000'000;
// Hosts' clocks differ by up to this much, so ends that are closer have no known order.
inline constexpr int64_t kProvenApartNs = 50'000'000;

// In order of time, with the deaths of one event and region as one. The very first stays by itself,
// and those that surely came before all others join none of those, since they are usually the
// cause.
std::vector<Death> joined(std::vector<Death> deaths);
// A list in order of time, cut down to `most` by joining the last ones.
std::vector<Death> shortened(std::vector<Death> deaths, size_t most);

// The time in one region that ranks spent after their last steps, which is in no window.
struct Tail {
  struct Part {
    uint32_t rank = 0;
    int64_t ns = 0;

    bool operator==(const Part&) const = default;
  };

  std::string region;
  bool wait = false;
  int64_t sum_ns = 0;
  std::vector<Part> longest{};  // Up to kSlowest, largest first, with ties to the lower rank.

  bool operator==(const Tail&) const = default;
};

// One rank's, from its time by place in its table of regions.
std::vector<Tail> tails_of(uint32_t rank, std::span<const Region> table,
                           std::span<const int64_t> ns);
// The same for the counts in that table. Their numbers stand in place of the times.
std::vector<Tail> tail_counts_of(uint32_t rank, std::span<const Region> table,
                                 std::span<const int64_t> values);
// One for each region, largest first. No rank may be in two of one region.
std::vector<Tail> joined(std::vector<Tail> tails);
// A list that is largest first, with all but `most` summed into other work and other waits, and no
// more than `most` ranks in each.
std::vector<Tail> shortened(std::vector<Tail> tails, size_t most);

struct Endings {
  std::vector<Death> deaths{};
  std::vector<Tail> tails{};
  std::vector<RankRange> lost_tails{};  // Of ranks whose host went before they were saved.
  std::vector<Tail> tail_counts{};
  int64_t last_finish_ns = 0;  // Like the time of a death. Zero if none is known.

  bool empty() const {
    return deaths.empty() && tails.empty() && lost_tails.empty() && tail_counts.empty() &&
           last_finish_ns == 0;
  }
  // Those of other ranks.
  void add(const Endings& more);
};

}  // namespace laggard
