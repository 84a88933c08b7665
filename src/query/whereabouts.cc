#include "query/whereabouts.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>

#include "model/sequences.h"
#include "model/text.h"
#include "query/trace.h"

namespace laggard::query {
namespace {

using Json = nlohmann::ordered_json;
using State = Whereabouts::State;

constexpr size_t kMostClauses = 6;
constexpr size_t kMostRangesNamed = 4;
// A shorter stay is ordinary, and says nothing.
constexpr int64_t kNotableMs = 1000;

// A rank that has stayed for long is placed by its own samples, but a stopped one gives none.
bool is_guess(const Whereabouts& some) {
  return some.is_sampled && (some.shortest_ms < kNotableMs || some.state == State::kStopped);
}

// A launcher ends a job in which one rank has left, so that rank may be why the others died.
std::string lead_text(const Whereabouts& finished, const std::vector<Whereabouts>& all) {
  const auto dead = filtered(all, &Whereabouts::broke_off);
  if (dead.empty() || finished.state != State::kFinished || finished.ended_ms == 0) return "";
  const double lead_ns =
      1e6 * (std::ranges::min(mapped(dead, &Whereabouts::ended_ms)) - finished.ended_ms);
  if (lead_ns <= kProvenApartNs || !finished.region.empty()) return "";
  const bool all_died = std::ranges::count(dead, State::kEnded, &Whereabouts::state) == 0;
  return fmt::format(" first, {} before any {}", duration_text(lead_ns),
                     all_died ? "died" : "other ended");
}

bool is_among(const Tail::Part& part, const Whereabouts& some) {
  return !overlap(some.ranks, std::vector<RankRange>{{part.rank, 1}}).empty();
}

int64_t most_unlisted_ns(const Tail& tail) {
  int64_t ns = tail.sum_ns;
  for (const Tail::Part& part : tail.longest) ns -= part.ns;
  return tail.longest.empty() ? ns : std::min(ns, tail.longest.back().ns);
}

std::string clause(const Whereabouts& some, bool is_replayed, std::span<const Tail> tails) {
  const auto verb = [&](const char* one, const char* many) { return some.count == 1 ? one : many; };
  const std::string ranks = ranks_text(some.ranks, some.count);
  const bool notable = some.shortest_ms >= kNotableMs;
  const std::string place = place_text(some.region, is_guess(some));
  const std::string time = duration_text(static_cast<double>(some.shortest_ms) * 1e6);
  const std::string after = notable ? ", after " + time + " there" : "";
  switch (some.state) {
    case State::kFinished:
      if (some.region.empty()) return ranks + " finished";
      return fmt::format("{} {} called {}", ranks, verb("has", "have"), printable(some.region));
    case State::kDead:
    case State::kEnded: {
      std::string who = fmt::format(
          "{} {}", ranks,
          verb_of(some.state == State::kDead ? ProcessState::kDied : ProcessState::kEnded));
      if (is_replayed) return who;
      if (const Whereabouts before = last_long_stay(some, tails); before.region != some.region) {
        return fmt::format("{} {}, after waiting {} in {}", who, place,
                           duration_text(static_cast<double>(before.shortest_ms) * 1e6),
                           printable(before.region));
      }
      return fmt::format("{} {}{}", who, place, after);
    }
    case State::kStopped:
      return fmt::format("{} {} stopped {}{}", ranks, verb("is", "are"), place, after);
    case State::kRunning:
      break;
  }
  if (!notable) {
    return fmt::format("{} {} {}", ranks, some.wait ? verb("waits", "wait") : verb("is", "are"),
                       place);
  }
  return fmt::format("{} {} {} {} for {}", ranks, verb("has", "have"),
                     some.wait ? "waited" : "been", place, time);
}

}  // namespace

std::string ranks_text(const std::vector<RankRange>& ranks, uint32_t count) {
  if (count == 1) return "rank " + to_text(ranks);
  const bool all_named = ranks.size() <= kMostRangesNamed && count_of(ranks) == count;
  return all_named ? "ranks " + to_text(ranks) : count_text(count, "rank");
}

std::string place_text(const std::string& region, bool is_guess) {
  if (region.empty()) return "outside every region";
  return "in " + printable(region) + (is_guess ? " (a guess from earlier samples)" : "");
}

Whereabouts last_long_stay(Whereabouts some, std::span<const Tail> tails) {
  if (!some.broke_off() || some.wait || some.longest_ms >= kNotableMs) return some;
  for (const Tail& tail : tails) {
    const auto own = filtered(tail.longest, [&](const Tail::Part& part) {
      return part.ns >= kNotableMs * 1'000'000 && is_among(part, some);
    });
    if (!tail.wait || own.empty() || own.size() != some.count) continue;
    some.region = tail.region;
    some.wait = true;
    some.shortest_ms = own.back().ns / 1'000'000;
    some.longest_ms = own.front().ns / 1'000'000;
    break;
  }
  return some;
}

std::optional<int64_t> most_work_ns(const Whereabouts& some, std::span<const Tail> tails) {
  if (!some.broke_off() || some.longest_ms >= kNotableMs) return {};
  bool has_waited = false;
  int64_t work_ns = 0;
  for (const Tail& tail : tails) {
    const auto own = std::ranges::find_if(
        tail.longest, [&](const Tail::Part& part) { return is_among(part, some); });
    const bool is_listed = own != tail.longest.end();
    has_waited |= tail.wait && is_listed && own->ns >= kNotableMs * 1'000'000;
    if (tail.wait) continue;
    work_ns += is_listed ? own->ns : most_unlisted_ns(tail);
  }
  return has_waited ? std::optional(work_ns) : std::nullopt;
}

std::string places_text(std::vector<Whereabouts> all, bool is_replayed,
                        std::span<const Tail> tails) {
  std::ranges::stable_sort(all, {}, [](const Whereabouts& some) {
    return std::tuple(some.state == State::kFinished, some.count, some.wait);
  });
  std::vector<std::string> clauses;
  uint32_t elsewhere = 0;
  for (const Whereabouts& some : all) {
    if (clauses.size() + 1 < kMostClauses || &some == &all.back()) {
      clauses.push_back(clause(some, is_replayed, tails) +
                        (is_replayed ? "" : lead_text(some, all)));
    } else {
      elsewhere += some.count;
    }
  }
  if (elsewhere > 0) clauses.push_back(count_text(elsewhere, "rank") + " elsewhere");
  return fmt::format("{}", fmt::join(clauses, "; "));
}

std::string whereabouts_text(const std::vector<Whereabouts>& some, uint32_t ranks, bool is_replayed,
                             std::span<const Tail> tails) {
  const uint32_t listed = sum_of(some, &Whereabouts::count);
  if (listed >= ranks) return places_text(some, is_replayed, tails);
  std::vector<RankRange> named;
  for (const Whereabouts& place : some) append(named, place.ranks);
  std::vector<RankRange> others;
  uint32_t next = 0;
  for (const RankRange range : merged(std::move(named))) {
    if (range.first > next) others.push_back({next, range.first - next});
    next = range.end();
  }
  if (next < ranks) others.push_back({next, ranks - next});
  // The list may name only some of its own ranks.
  const std::string unknown = count_of(others) == ranks - listed
                                  ? ranks_text(others, ranks - listed)
                                  : count_text(ranks - listed, "rank");
  return fmt::format("{}; nothing is known of {}", places_text(some, is_replayed, tails), unknown);
}

std::string whereabouts_text(const Trace& trace) {
  return whereabouts_text(trace.whereabouts(), trace.ranks(), /*is_replayed=*/!trace.has_clock(),
                          trace.endings().tails);
}

bool says_anything(const std::vector<Whereabouts>& all) {
  return std::ranges::any_of(all, [](const Whereabouts& some) {
    return some.state != State::kRunning || !some.region.empty() || some.shortest_ms >= kNotableMs;
  });
}

Json describe_whereabouts(const std::vector<Whereabouts>& all) {
  constexpr std::array kStates = {"running", "stopped", "dead", "finished", "ended"};
  Json list = Json::array();
  for (const Whereabouts& some : all) {
    list.push_back({{"ranks", describe_ranks(some.ranks)},
                    {"count", some.count},
                    {"state", kStates.at(static_cast<size_t>(some.state))},
                    {"region", some.region.empty() ? Json() : Json(valid_utf8(some.region))},
                    {"guess", is_guess(some)},
                    {"wait", some.wait},
                    {"shortest_ms", some.shortest_ms},
                    {"longest_ms", some.longest_ms}});
  }
  return list;
}

std::string departure_text(const Trace& trace, const Departure& departure) {
  // A gap is of the kind of the saved steps before it.
  const size_t blocks =
      std::min(std::max<size_t>(trace.blocks({0, departure.step}).end(), 1), trace.block_count());
  const std::string unit =
      blocks > 0 && trace.block(blocks - 1).cut() == Cut::kClock ? "tick" : "step";
  std::string when = departure.step == 0 ? fmt::format("before {} 0", unit)
                                         : fmt::format("after {} {}", unit, departure.step - 1);
  if (departure.lost_steps > 0) {
    when = "in the lost " + unit + "s " +
           to_text(StepRange{departure.step - departure.lost_steps, departure.lost_steps});
  }
  if (departure.is_reckoned) when += " (reckoned from the pace before the host was lost)";
  return fmt::format("{} {} {}", ranks_text(departure.ranks, count_of(departure.ranks)),
                     verb_of(departure.how), when);
}

Json describe_ranks(const std::vector<RankRange>& ranks) {
  return mapped(ranks, [](RankRange of) { return Json{{"first", of.first}, {"count", of.count}}; });
}

std::string_view name_of(ProcessState how) {
  if (how == ProcessState::kEnded) return "ended";
  return how == ProcessState::kDied ? "died" : "finished";
}

std::string_view verb_of(ProcessState how) {
  return how == ProcessState::kEnded ? "ended (status unknown)" : name_of(how);
}

}  // namespace laggard::query
