#include "model/endings.h"

#include <algorithm>
#include <map>
#include <utility>

#include "model/block_shape.h"
#include "model/limits.h"
#include "model/sequences.h"

namespace laggard {
namespace {

// `more` is no earlier. Its ranks are left in no order.
void add_death(Death& into, const Death& more) {
  append(into.ranks, more.ranks);
  into.latest_ns =
      into.latest_ns && more.latest_ns ? std::max(into.latest_ns, more.latest_ns) : std::nullopt;
  if (into.region != more.region) into.region.reset();
  into.status_unknown |= more.status_unknown;
}

int64_t saturated_sum(int64_t a, int64_t b) {
  int64_t sum = 0;
  return __builtin_add_overflow(a, b, &sum) ? INT64_MAX : sum;
}

// A function's parts under each caller are one region here.
std::vector<Tail> tails_in(bool counts, uint32_t rank, std::span<const Region> table,
                           std::span<const int64_t> ns) {
  std::map<std::pair<std::string_view, bool>, int64_t> own;
  for (size_t place = 0; place < std::min(table.size(), ns.size()); ++place) {
    const Region& region = table[place];
    if (ns[place] > 0 && region.is_count() == counts)
      own[{region.whole(), region.kind == RegionKind::kWait}] += std::min(ns[place], kMaxStepNs);
  }
  std::vector<Tail> tails;
  tails.reserve(own.size());
  for (const auto& [region, sum_ns] : own)
    tails.push_back({std::string(region.first), region.second, sum_ns, {{rank, sum_ns}}});
  return tails;
}

}  // namespace

std::vector<Death> joined(std::vector<Death> deaths) {
  std::ranges::stable_sort(deaths, {}, &Death::earliest_ns);
  std::vector<Death> events;
  std::map<std::pair<std::optional<std::string>, bool>, size_t> latest_in;
  // The end of the first ones. No death passes it once they are over.
  int64_t first_until_ns = deaths.empty() ? 0 : deaths[0].earliest_ns;
  for (Death& death : deaths) {
    if (death.earliest_ns > saturated_sum(first_until_ns, kProvenApartNs)) {
      first_until_ns = INT64_MAX;
      latest_in.clear();
    }
    first_until_ns = std::max(first_until_ns, death.latest_ns.value_or(INT64_MAX));
    const auto found = latest_in.find({death.region, death.status_unknown});
    if (found != latest_in.end()) {
      Death& event = events[found->second];
      const int64_t reach_ns =
          found->second == 0 ? event.earliest_ns
                             : saturated_sum(event.latest_ns.value_or(INT64_MAX), kDeathsApartNs);
      // Ranks that share a process die at the very same time.
      if (death.earliest_ns <= reach_ns) {
        add_death(event, death);
        continue;
      }
    }
    latest_in[{death.region, death.status_unknown}] = events.size();
    events.push_back(std::move(death));
  }
  for (Death& event : events) event.ranks = merged(std::move(event.ranks));
  return events;
}

std::vector<Death> shortened(std::vector<Death> deaths, size_t most) {
  if (most == 0) return {};
  if (deaths.size() <= most) return deaths;
  Death& last = deaths[most - 1];
  for (size_t later = most; later < deaths.size(); ++later) add_death(last, deaths[later]);
  last.ranks = merged(std::move(last.ranks));
  deaths.resize(most);
  return deaths;
}

std::vector<Tail> tails_of(uint32_t rank, std::span<const Region> table,
                           std::span<const int64_t> ns) {
  return tails_in(/*counts=*/false, rank, table, ns);
}

std::vector<Tail> tail_counts_of(uint32_t rank, std::span<const Region> table,
                                 std::span<const int64_t> values) {
  return tails_in(/*counts=*/true, rank, table, values);
}

std::vector<Tail> joined(std::vector<Tail> tails) {
  std::map<std::pair<std::string, bool>, Tail> by_region;
  for (Tail& more : tails) {
    Tail& tail =
        by_region.try_emplace({more.region, more.wait}, Tail{more.region, more.wait}).first->second;
    tail.sum_ns = saturated_sum(tail.sum_ns, more.sum_ns);
    append(tail.longest, more.longest);
  }
  tails.clear();
  for (auto& [region, tail] : by_region) {
    std::ranges::sort(tail.longest, [](const Tail::Part& a, const Tail::Part& b) {
      return a.ns != b.ns ? a.ns > b.ns : a.rank < b.rank;
    });
    tail.longest.resize(std::min<size_t>(tail.longest.size(), kSlowest));
    tails.push_back(std::move(tail));
  }
  std::ranges::stable_sort(tails, std::greater{}, &Tail::sum_ns);
  return tails;
}

std::vector<Tail> shortened(std::vector<Tail> tails, size_t most) {
  for (size_t place = 0; place < tails.size(); ++place) {
    Tail& tail = tails[place];
    tail.longest.resize(place < most ? std::min(tail.longest.size(), most) : 0);
    if (place >= most) tail.region = tail.wait ? kOtherWaits : kOtherWork;
  }
  return joined(std::move(tails));
}

void Endings::add(const Endings& more) {
  append(deaths, more.deaths);
  deaths = joined(std::move(deaths));
  append(tails, more.tails);
  tails = joined(std::move(tails));
  append(tail_counts, more.tail_counts);
  tail_counts = joined(std::move(tail_counts));
  last_finish_ns = std::max(last_finish_ns, more.last_finish_ns);
  append(lost_tails, more.lost_tails);
  lost_tails = merged(std::move(lost_tails));
}

}  // namespace laggard
