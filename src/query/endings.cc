#include "query/endings.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <map>

#include "model/sequences.h"
#include "model/text.h"
#include "query/whereabouts.h"

namespace laggard::query {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMostClauses = 3;
constexpr size_t kMostWaves = 5;

// Deaths of which no two can be told apart in time.
using Wave = std::vector<Death>;

Death as_one(const Wave& wave) { return shortened(wave, 1).front(); }

// Of many, the first is kept by itself, and so are the last, since one of those began the crash.
std::vector<Wave> waves_of(const std::vector<Death>& deaths) {
  std::vector<Wave> waves;
  std::optional<int64_t> until_ns;
  for (const Death& death : deaths) {
    if (waves.empty() || (until_ns && death.earliest_ns - *until_ns > kProvenApartNs)) {
      waves.emplace_back();
      until_ns = death.latest_ns;
    }
    waves.back().push_back(death);
    until_ns = until_ns && death.latest_ns ? std::max(until_ns, death.latest_ns) : std::nullopt;
  }
  if (waves.size() <= kMostWaves) return waves;
  const auto last_ones = waves.end() - (kMostWaves - 2);
  for (auto wave = waves.begin() + 2; wave != last_ones; ++wave) append(waves[1], *wave);
  waves.erase(waves.begin() + 2, last_ones);
  return waves;
}

std::string who_of(const Death& death) { return ranks_text(death.ranks, count_of(death.ranks)); }

// "rank 3 died", "rank 4 ended (status unknown)", or both.
std::string who_ended(const Wave& wave) {
  std::vector<std::string> parts;
  for (const ProcessState how : {ProcessState::kDied, ProcessState::kEnded}) {
    const Wave some = filtered(
        wave, [&](const Death& of) { return of.status_unknown == (how == ProcessState::kEnded); });
    if (!some.empty()) parts.push_back(fmt::format("{} {}", who_of(as_one(some)), verb_of(how)));
  }
  return fmt::format("{}", fmt::join(parts, " and "));
}

bool is_guess(const Death& death, const Trace& trace) {
  return death.region && is_sampled_work(*death.region, trace.regions());
}

std::string place_of(const Death& death, const Trace& trace) {
  return death.region ? place_text(*death.region, is_guess(death, trace)) : "in several regions";
}

std::string time_of(const Death& death) {
  const std::string earliest = elapsed_text(death.earliest_ns);
  if (!death.latest_ns) return "after " + earliest;
  if (*death.latest_ns - death.earliest_ns <= kProvenApartNs) return "at " + earliest;
  return fmt::format("between {} and {}", earliest, elapsed_text(*death.latest_ns));
}

// The fewest ranks come first, since the others were probably waiting for those.
std::string places_of(const Wave& wave, const Trace& trace) {
  std::map<std::optional<std::string>, Wave> by_region;
  for (const Death& death : wave) by_region[death.region].push_back(death);
  if (by_region.size() < 2) return "";
  auto places = mapped(by_region, [](const auto& entry) { return as_one(entry.second); });
  std::ranges::stable_sort(places, {}, [](const Death& some) { return count_of(some.ranks); });
  std::vector<std::string> parts;
  for (const Death& some : first_of(places, kMostClauses))
    parts.push_back(fmt::format("{} {}", who_of(some), place_of(some, trace)));
  if (places.size() > kMostClauses) parts.emplace_back("others elsewhere");
  return fmt::format(" ({})", fmt::join(parts, ", "));
}

// A death in lost steps has no time, but came before those of ranks that ended a later saved step.
std::string ends_before_timed_deaths(const Trace& trace) {
  const auto timed = merged(flattened(mapped(trace.endings().deaths, &Death::ranks)));
  const auto is_timed = [&](const Departure& of) { return !overlap(of.ranks, timed).empty(); };
  const auto next = std::ranges::find_if(trace.departures(), is_timed);
  if (next == trace.departures().end()) return "";
  Wave lost;
  for (const Departure& of : std::span(trace.departures().begin(), next)) {
    if (of.broke_off() && of.step < next->step &&
        std::ranges::any_of(trace.windows({of.step, next->step - of.step}), &Window::saved))
      lost.push_back({.ranks = of.ranks, .status_unknown = of.how == ProcessState::kEnded});
  }
  return lost.empty() ? "" : who_ended(lost) + " first, at a time that was lost";
}

}  // namespace

std::string deaths_text(const Trace& trace) {
  // A replayed rank's last step is known, but not when or where it died.
  if (!trace.has_clock()) return "";
  const std::vector<Wave> waves = waves_of(trace.endings().deaths);
  std::vector<std::string> clauses;
  if (std::string first = ends_before_timed_deaths(trace); !first.empty())
    clauses.push_back(std::move(first));
  for (const Wave& wave : waves) {
    const char* const order = !clauses.empty() ? " later," : waves.size() > 1 ? " first," : "";
    const Death all = as_one(wave);
    clauses.push_back(fmt::format("{}{} {}, {}{}", who_ended(wave), order, place_of(all, trace),
                                  time_of(all), places_of(wave, trace)));
  }
  return fmt::format("{}", fmt::join(clauses, "; "));
}

std::string_view deaths_title(const Trace& trace) {
  return std::ranges::any_of(trace.endings().deaths, &Death::status_unknown) ? "Ends" : "Deaths";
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
  for (const Tail& count : endings.tail_counts) {
    clauses.push_back(count.region.empty() ? "the budget had no room for some of its counts"
                                           : fmt::format("{} of the count {}", count.sum_ns,
                                                         printable(count.region)));
  }
  if (!endings.lost_tails.empty()) {
    clauses.push_back(fmt::format("that of {} was lost with its host",
                                  ranks_text(endings.lost_tails, count_of(endings.lost_tails))));
  }
  return fmt::format("{}", fmt::join(clauses, "; "));
}

Json describe_deaths(const Trace& trace) {
  if (!trace.has_clock()) return Json::array();
  return mapped(trace.endings().deaths, [&](const Death& death) -> Json {
    const bool is_inside = death.region && !death.region->empty();
    return {{"ranks", describe_ranks(death.ranks)},
            {"earliest_ns", death.earliest_ns},
            {"latest_ns", death.latest_ns ? Json(*death.latest_ns) : Json()},
            {"region", is_inside ? Json(valid_utf8(*death.region)) : Json()},
            {"guess", is_guess(death, trace)},
            {"several_regions", !death.region},
            {"status_unknown", death.status_unknown}};
  });
}

Json describe_tails(const Trace& trace, const std::vector<Tail>& tails) {
  return mapped(tails, [&](const Tail& tail) -> Json {
    const std::optional<size_t> column = trace.column_of(tail.region);
    const bool is_undecided = column && trace.regions()[*column].is_undecided();
    return {{"region", valid_utf8(tail.region)},
            {"kind", is_undecided ? "undecided"
                     : tail.wait  ? "wait"
                                  : "work"},
            {"sum_ns", tail.sum_ns},
            {"ranks", mapped(tail.longest, &Tail::Part::rank)},
            {"ns", mapped(tail.longest, &Tail::Part::ns)}};
  });
}

Json describe_tail_counts(const std::vector<Tail>& counts) {
  return mapped(counts, [](const Tail& count) -> Json {
    const bool is_left_out = count.region.empty();
    return {{"count", is_left_out ? Json() : Json(valid_utf8(count.region))},
            {"sum", is_left_out ? Json() : Json(count.sum_ns)},
            {"ranks", mapped(count.longest, &Tail::Part::rank)},
            {"numbers", mapped(count.longest, &Tail::Part::ns)}};
  });
}

}  // namespace laggard::query
