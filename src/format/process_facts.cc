#include "format/process_facts.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "model/error.h"

namespace laggard::format {
namespace {

// Over a century, and low enough to be multiplied into nanoseconds.
constexpr uint64_t kLongestUs = uint64_t{1} << 52;

int64_t clamped(uint64_t time) { return static_cast<int64_t>(std::min(time, kLongestUs)); }

template <typename Value>
std::optional<Value> given(bool is_there, Value value) {
  return is_there ? std::optional(std::move(value)) : std::nullopt;
}

bool runs_fit(const RankRuns& runs, uint32_t ranks) {
  for (int i = 1; i < runs.size(); i += 2) {
    if (runs[i] == 0) return false;
  }
  return runs.size() % 2 == 0 && std::accumulate(runs.begin(), runs.end(), uint64_t{0}) <= ranks;
}

Endings::Tail message_of(const Tail& tail) {
  Endings::Tail message;
  message.set_region(tail.region);
  message.set_wait(tail.wait);
  message.set_sum_ns(tail.sum_ns);
  for (const auto [rank, ns] : tail.longest) {
    message.add_longest_ranks(rank);
    message.add_longest_ns(ns);
  }
  return message;
}

int64_t ns_of(uint64_t ns, int64_t most_ns = INT64_MAX) {
  return static_cast<int64_t>(std::min<uint64_t>(ns, most_ns));
}

Tail tail_of(const Endings::Tail& message, uint32_t ranks) {
  Tail tail{message.region(), message.wait(), ns_of(message.sum_ns())};
  for (int i = 0; i < message.longest_ranks_size(); ++i) {
    if (i >= message.longest_ns_size() || message.longest_ranks(i) >= ranks)
      throw Error("a list of tails is invalid");
    tail.longest.push_back({message.longest_ranks(i), ns_of(message.longest_ns(i))});
  }
  return tail;
}

}  // namespace

RankRuns to_runs(const std::vector<laggard::RankRange>& ranges) {
  RankRuns runs;
  uint32_t next = 0;
  for (const laggard::RankRange range : ranges) {
    runs.Add(range.first - next);
    runs.Add(range.count);
    next = range.end();
  }
  return runs;
}

std::vector<laggard::RankRange> from_runs(const RankRuns& runs, uint32_t ranks) {
  if (!runs_fit(runs, ranks)) throw Error("a list of ranks is invalid");
  std::vector<laggard::RankRange> ranges;
  for (int i = 0; i < runs.size(); i += 2) {
    ranges.push_back({(ranges.empty() ? 0 : ranges.back().end()) + runs[i], runs[i + 1]});
  }
  return ranges;
}

void append_runs(RankRuns& runs, const RankRuns& higher, uint32_t ranks) {
  std::vector<laggard::RankRange> all = from_runs(runs, ranks);
  std::ranges::copy(from_runs(higher, ranks), std::back_inserter(all));
  runs = to_runs(merged(std::move(all)));
}

Life::End to_message(const LifeEnd& end) {
  Life::End message;
  message.set_own_steps(end.own_steps);
  if (end.ns) message.set_ns(*end.ns);
  message.set_lived_ns(end.lived_ns);
  if (end.doubt_ns) message.set_doubt_ns(*end.doubt_ns);
  message.mutable_tail_ns()->Assign(end.tail_ns.begin(), end.tail_ns.end());
  message.set_lost_tail(end.lost_tail);
  message.set_in_mpi_finalize(end.in_mpi_finalize);
  return message;
}

LifeEnd from_message(const Life::End& message) {
  return {.own_steps = message.own_steps(),
          .ns = given(message.has_ns(), message.ns()),
          .lived_ns = message.lived_ns(),
          .doubt_ns = given(message.has_doubt_ns(), message.doubt_ns()),
          .tail_ns = {message.tail_ns().begin(), message.tail_ns().end()},
          .lost_tail = message.lost_tail(),
          .in_mpi_finalize = message.in_mpi_finalize()};
}

Departure to_message(const laggard::Departure& departure) {
  Departure message;
  *message.mutable_ranks() = to_runs(departure.ranks);
  message.set_step(departure.step);
  set_way_of_end(departure.how, message);
  message.set_is_reckoned(departure.is_reckoned);
  return message;
}

laggard::Departure from_message(const Departure& message, uint32_t ranks) {
  return {.ranks = from_runs(message.ranks(), ranks),
          .step = message.step(),
          .how = way_of_end(message),
          .is_reckoned = message.is_reckoned()};
}

Endings to_message(const laggard::Endings& endings) {
  Endings message;
  for (const Death& death : endings.deaths) {
    Endings::Death& some = *message.add_deaths();
    *some.mutable_ranks() = to_runs(death.ranks);
    some.set_earliest_ns(death.earliest_ns);
    if (death.latest_ns) some.set_span_ns(*death.latest_ns - death.earliest_ns);
    if (death.region) some.set_region(*death.region);
    some.set_status_unknown(death.status_unknown);
  }
  for (const Tail& tail : endings.tails) *message.add_tails() = message_of(tail);
  for (const Tail& tail : endings.tail_counts) *message.add_tail_counts() = message_of(tail);
  message.set_last_finish_ns(endings.last_finish_ns);
  *message.mutable_lost_tails() = to_runs(endings.lost_tails);
  return message;
}

laggard::Endings from_message(const Endings& message, uint32_t ranks) {
  laggard::Endings endings{.lost_tails = from_runs(message.lost_tails(), ranks)};
  for (const Endings::Death& some : message.deaths()) {
    if (some.ranks().empty()) throw Error("a list of deaths is invalid");
    const int64_t earliest_ns = ns_of(some.earliest_ns(), kLatestDeathNs);
    endings.deaths.push_back(
        {from_runs(some.ranks(), ranks), earliest_ns,
         given(some.has_span_ns(), earliest_ns + ns_of(some.span_ns(), kLongestLifeNs)),
         given(some.has_region(), some.region()), some.status_unknown()});
  }
  for (const Endings::Tail& some : message.tails()) endings.tails.push_back(tail_of(some, ranks));
  for (const Endings::Tail& some : message.tail_counts())
    endings.tail_counts.push_back(tail_of(some, ranks));
  endings.last_finish_ns = ns_of(message.last_finish_ns(), kLatestDeathNs);
  return endings;
}

Interference to_message(const laggard::Interference& interval, uint64_t block_first_step) {
  Interference message;
  *message.mutable_ranks() = to_runs(interval.ranks);
  message.set_steps_before(interval.steps.first - block_first_step);
  message.set_steps(interval.steps.count);
  message.set_off_core_us(interval.off_core_ns / 1000);
  message.set_stopped_us(interval.stopped_ns / 1000);
  return message;
}

laggard::Interference from_message(const Interference& message, uint64_t block_first_step,
                                   uint32_t ranks) {
  return {.ranks = from_runs(message.ranks(), ranks),
          .steps = {block_first_step + message.steps_before(), message.steps()},
          .off_core_ns = clamped(message.off_core_us()) * 1000,
          .stopped_ns = clamped(message.stopped_us()) * 1000};
}

Whereabouts to_message(const laggard::Whereabouts& whereabouts) {
  Whereabouts message;
  *message.mutable_ranks() = to_runs(whereabouts.ranks);
  message.set_count(whereabouts.count);
  message.set_state(static_cast<Whereabouts::State>(whereabouts.state));
  message.set_region(whereabouts.region);
  message.set_wait(whereabouts.wait);
  message.set_shortest_ms(whereabouts.shortest_ms);
  message.set_longest_ms(whereabouts.longest_ms);
  message.set_sampled(whereabouts.is_sampled);
  message.set_ended_ms(whereabouts.ended_ms);
  return message;
}

bool fits(const Whereabouts& message, uint32_t ranks) {
  return Whereabouts::State_IsValid(message.state()) && runs_fit(message.ranks(), ranks);
}

laggard::Whereabouts from_message(const Whereabouts& message, uint32_t ranks) {
  if (!fits(message, ranks)) throw Error("a list of whereabouts is invalid");
  return {.ranks = from_runs(message.ranks(), ranks),
          .count = message.count(),
          .state = static_cast<laggard::Whereabouts::State>(message.state()),
          .region = message.region(),
          .wait = message.wait(),
          .shortest_ms = clamped(message.shortest_ms()),
          .longest_ms = clamped(message.longest_ms()),
          .is_sampled = message.sampled(),
          .ended_ms = clamped(message.ended_ms())};
}

}  // namespace laggard::format
