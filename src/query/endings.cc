#include "query/endings.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "model/sequences.h"
#include "model/text.h"
#include "query/whereabouts.h"

namespace laggard::query {
namespace {

using Json = nlohmann::ordered_json;

// Hosts' clocks differ by up to this much, so deaths that are closer have no known order.
constexpr int64_t kProvenApartNs = 50'000'000;
constexpr size_t kMostClauses = 3;

// Deaths of which no two can be told apart in time.
struct Wave {
  Death all;
  Death earliest;
};

std::vector<Wave> waves_of(const std::vector<Death>& deaths) {
  std::vector<Wave> waves;
  for (const Death& death : deaths) {
    const std::optional<int64_t> until_ns = waves.empty() ? 0 : waves.back().all.latest_ns;
    const bool is_later = until_ns && death.earliest_ns - *until_ns > kProvenApartNs;
    if (waves.empty() || (is_later && waves.size() < kMostClauses)) {
      waves.push_back({death, death});
    } else {
      waves.back().all = shortened({waves.back().all, death}, 1).front();
    }
  }
  return waves;
}

std::string who_of(const Death& death) { return ranks_text(death.ranks, count_of(death.ranks)); }

std::string place_of(const Death& death, const Trace& trace) {
  return death.region ? place_text(*death.region, trace.regions()) : "in several regions";
}

std::string time_of(const Death& death) {
  const std::string earliest = elapsed_text(death.earliest_ns);
  if (!death.latest_ns) return "after " + earliest;
  if (*death.latest_ns - death.earliest_ns <= kProvenApartNs) return "at " + earliest;
  return fmt::format("between {} and {}", earliest, elapsed_text(*death.latest_ns));
}

}  // namespace

std::string deaths_text(const Trace& trace) {
  const std::vector<Wave> waves = waves_of(trace.endings().deaths);
  std::vector<std::string> clauses;
  for (const Wave& wave : waves) {
    const bool is_first = clauses.empty();
    const char* const order = waves.size() == 1 ? "" : is_first ? " first," : " later,";
    std::string& clause = clauses.emplace_back(fmt::format(
        "{} died{} {}, {}", who_of(wave.all), order, place_of(wave.all, trace), time_of(wave.all)));
    if (is_first && !wave.all.region && wave.earliest.region && wave.earliest.latest_ns)
      clause += fmt::format(" (the first to be seen: {}, {})", who_of(wave.earliest),
                            place_of(wave.earliest, trace));
  }
  return fmt::format("{}", fmt::join(clauses, "; "));
}

std::string tails_text(const Endings& endings) {
  std::vector<std::string> clauses;
  for (const Tail& tail : first_of(endings.tails, kMostClauses)) {
    std::string& clause = clauses.emplace_back(fmt::format(
        "{} in {}", duration_text(static_cast<double>(tail.sum_ns)), printable(tail.region)));
    if (tail.longest.empty()) continue;
    const auto [rank, ns] = tail.longest.front();
    clause += fmt::format(", of which rank {} has {}", rank,
                          ns == tail.sum_ns ? "all" : duration_text(static_cast<double>(ns)));
  }
  if (endings.tails.size() > kMostClauses)
    clauses.push_back("less in " + count_text(endings.tails.size() - kMostClauses, "other region"));
  if (!endings.lost_tails.empty()) {
    clauses.push_back(fmt::format("that of {} was lost with its host",
                                  ranks_text(endings.lost_tails, count_of(endings.lost_tails))));
  }
  return fmt::format("{}", fmt::join(clauses, "; "));
}

Json describe_deaths(const Trace& trace) {
  return mapped(trace.endings().deaths, [](const Death& death) -> Json {
    const bool is_inside = death.region && !death.region->empty();
    return {{"ranks", describe_ranks(death.ranks)},
            {"earliest_ns", death.earliest_ns},
            {"latest_ns", death.latest_ns ? Json(*death.latest_ns) : Json()},
            {"region", is_inside ? Json(valid_utf8(*death.region)) : Json()},
            {"several_regions", !death.region}};
  });
}

Json describe_tails(const std::vector<Tail>& tails) {
  return mapped(tails, [](const Tail& tail) -> Json {
    return {{"region", valid_utf8(tail.region)},
            {"kind", tail.wait ? "wait" : "work"},
            {"sum_ns", tail.sum_ns},
            {"ranks", mapped(tail.longest, &Tail::Part::rank)},
            {"ns", mapped(tail.longest, &Tail::Part::ns)}};
  });
}

}  // namespace laggard::query
