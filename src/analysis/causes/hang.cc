#include "analysis/causes/hang.h"

#include <utility>

#include "format/process_facts.h"
#include "query/alerts.h"
#include "query/selection.h"
#include "query/whereabouts.h"

namespace laggard::analysis {
namespace {

using State = Whereabouts::State;
using Places = std::vector<Whereabouts>;

// A run may well be ended in the middle of a wait that is shorter than this, or than so many of
// its longest steps.
constexpr int64_t kLeastHangMs = 2'000;
constexpr double kLeastHangSteps = 2;
// Ranks that spend less of their time in polls may be working in between.
constexpr double kLeastOfPolls = 0.8;
constexpr int64_t kNsPerMs = 1'000'000;

// A rank in MPI_Finalize will join no other wait.
bool waits(const Whereabouts& of) {
  return of.wait && of.state != State::kFinished && of.region != kMpiFinalize;
}

// A hang began when the last of those that wait began to. Zero if there is none.
int64_t hung_for_ns(const Places& all) {
  const Places waiting = filtered(all, waits);
  // A stopped process is a cause of its own, which the scheduler's counts show.
  if (waiting.empty() || std::ranges::count(all, State::kStopped, &Whereabouts::state) > 0)
    return 0;
  const int64_t ms = std::ranges::min(mapped(waiting, &Whereabouts::shortest_ms));
  return ms < kLeastHangMs ? 0 : ms * kNsPerMs;
}

// The run has outlived those that died before its last saved step, whatever they were doing.
bool is_outlived(const query::Trace& trace, const Series& series, const Whereabouts& some) {
  return some.broke_off() &&
         trace.presence().end_of(some.ranks) < series.moments.back().steps.end();
}

// Those that do not wait keep the others waiting, and more so if they run than if they have left.
std::vector<uint32_t> awaited_ranks(const Places& all) {
  Places awaited = filtered(all, std::not_fn(waits));
  const auto has_left = [](const Whereabouts& of) { return of.state == State::kFinished; };
  if (!std::ranges::all_of(awaited, has_left)) std::erase_if(awaited, has_left);
  return query::rank_list(merged(flattened(mapped(awaited, &Whereabouts::ranks))));
}

// Of the ranks that were there to the end.
Places last_places(const query::Trace& trace, const Series& series) {
  return filtered(trace.whereabouts(),
                  [&](const Whereabouts& of) { return !is_outlived(trace, series, of); });
}

bool reaches_the_end(const query::Trace& trace, const Series& series) {
  return series.source == WallSource::kClock && !series.moments.empty() &&
         trace.time_of(series.moments.back().steps.end() - 1).end_ns == trace.elapsed_ns();
}

// From the last saved step to the last death, if there was one.
std::optional<int64_t> lived_on_ns(const query::Trace& trace, std::span<const Death> deaths) {
  if (deaths.empty()) return std::nullopt;
  const auto time_ns = [](const Death& of) { return of.latest_ns.value_or(of.earliest_ns); };
  return std::ranges::max(mapped(deaths, time_ns)) - trace.elapsed_ns();
}

std::vector<RankRange> ranks_in(const query::Trace& trace, std::optional<size_t> group) {
  return group ? trace.groups()[*group].ranks : std::vector<RankRange>{{0, trace.ranks()}};
}

// The most that one of these ranks can have. The tail's list must not be empty.
int64_t longest_ns(const Tail& tail, const std::vector<RankRange>& ranks) {
  int64_t unlisted_ns = tail.sum_ns;
  for (const auto [rank, ns] : tail.longest) {
    if (!overlap(ranks, {{rank, 1}}).empty()) return ns;
    unlisted_ns -= ns;
  }
  return std::min(unlisted_ns, tail.longest.back().ns);
}

bool have_finished(const query::Trace& trace, const std::vector<RankRange>& ranks) {
  return sum_of(trace.whereabouts(), [&](const Whereabouts& of) {
           return of.state == State::kFinished ? count_of(overlap(of.ranks, ranks)) : 0;
         }) == count_of(ranks);
}

// The first step holds the set-up, which does not come again. All that a widened window took beyond
// the pace of those beside it may be one step's.
double longest_step_ns(const Series& series) {
  const auto moments = std::span(series.moments).subspan(series.moments.size() > 1);
  const auto pace_ns = [&](size_t i) { return moments[i].wall_ns / moments[i].steps.count; };
  return std::ranges::max(mapped(indexes(moments.size()), [&](size_t i) {
    const double usual_ns =
        std::min({pace_ns(i - (i > 0)), pace_ns(i), pace_ns(std::min(i + 1, moments.size() - 1))});
    return std::max(moments[i].wall_ns, moments[i].work.max_ns) -
           (moments[i].steps.count - 1.0) * usual_ns;
  }));
}

// Whether there are ranks that do not wait, and all of them still pass from region to region. An
// endless loop may well pass from one sampled function to another.
bool still_move(const Places& all) {
  const Places busy =
      filtered(all, [](const Whereabouts& of) { return !of.wait && of.state != State::kFinished; });
  return !busy.empty() && std::ranges::all_of(busy, [](const Whereabouts& of) {
    return !of.is_sampled && 2 * of.longest_ms < kLeastHangMs;
  });
}

// The same in ticks. A job's ranks are not killed at quite one time, so those count too that died
// a few ticks before the last.
bool moved_to_the_end(const query::Trace& trace) {
  return still_move(filtered(trace.whereabouts(), [&](const Whereabouts& of) {
    const auto life = trace.when({0, trace.end_of(of.ranks)});
    return !of.broke_off() || (life && trace.elapsed_ns() - life->end() < kLeastHangMs * kNsPerMs);
  }));
}

// The longest stretch before `first` that is like the ticks from there on: as many ranks wait, and
// unless the others `move`, one stays in the same region. A stretch at the run's start is its
// set-up, which does not come again. Empty if the run was hardly ever otherwise.
std::optional<double> longest_like_ns(const query::Trace& trace, const Series& series, size_t first,
                                      bool move) {
  const Series end = series.slice({first, series.moments.size() - first});
  if (end.work.max_ns <= end.wall_ns / 2 && !move) return 0;
  const auto waiting = [](const auto& of) {
    return (of.recorded_ns - of.work.mean_ns) / (of.wall_ns + 1);
  };
  const std::optional<size_t> work = largest_column(trace, end, false);
  const std::optional<size_t> wait = largest_column(trace, end, true);
  double longest_ns = 0, stretch_ns = 0, other_ns = 0;
  for (size_t i = 0; i < first; ++i) {
    const Moment& moment = series.moments[i];
    const auto is_full = [&](std::optional<size_t> of) {
      return of && series.load_of(i, of).max_ns > kNearlyWhole * moment.wall_ns;
    };
    if (is_full(wait) && (move || is_full(work)) && waiting(moment) > kNearlyWhole * waiting(end)) {
      stretch_ns += moment.wall_ns;
      continue;
    }
    if (other_ns > kLeastSpellNs) longest_ns = std::max(longest_ns, stretch_ns);
    stretch_ns = 0;
    other_ns += moment.wall_ns;
  }
  return other_ns > kLeastSpellNs ? std::optional(longest_ns) : std::nullopt;
}

// Ranks that poll leave their wait again and again. If it has most of the `after_ns` since the last
// step, they have been waiting for all that it has.
Places with_polls(const query::Trace& trace, double after_ns, Places all) {
  if (still_move(all)) return all;
  for (const Tail& tail : flattened<Tail>({trace.endings().tails, trace.hang_note()})) {
    for (Whereabouts& some : all) {
      if (!some.wait || some.region != tail.region || tail.longest.empty()) continue;
      const int64_t ns = std::min(tail.sum_ns / std::max(some.count, 1U), tail.longest[0].ns);
      if (static_cast<double>(ns) > kLeastOfPolls * after_ns)
        some.shortest_ms = std::max(some.shortest_ms, ns / kNsPerMs);
    }
  }
  return all;
}

// A batch system wakes a stopped rank before it ends the job, and the last places then show no
// hang. These are the ones of an alert that came after the last step, with the time to the run's
// end.
Places places_in_alert(const query::Trace& trace, const Series& series) {
  const format::Alert* hang = query::last_hang(trace);
  const uint64_t end = series.moments.back().steps.end();
  if (!hang || hang->are_unheard() || !hang->has_step() || hang->step() < end) return {};
  const int64_t began_ms =
      std::max<int64_t>(hang->since_unix_ms() - trace.time_of(end - 1).end_unix_ms, 0);
  const auto after_ms = static_cast<int64_t>(time_after_steps_ns(trace, series, {})) / kNsPerMs;
  return mapped(hang->whereabouts(), [&](const format::Whereabouts& told) {
    Whereabouts some = format::from_message(told, trace.ranks());
    some.shortest_ms = some.longest_ms =
        std::max(hang->raised_unix_ms() - hang->since_unix_ms(), after_ms - began_ms);
    return some;
  });
}

// That of most of the ranks.
std::optional<size_t> column_of(const query::Trace& trace, const Places& places) {
  if (places.empty()) return std::nullopt;
  return trace.column_of(std::ranges::max_element(places, {}, &Whereabouts::count)->region);
}

}  // namespace

std::optional<size_t> find_hang(const query::Trace& trace, const Series& series) {
  const int64_t ns = hung_for_ns(trace.whereabouts());
  if (ns == 0 || !trace.has_clock()) return std::nullopt;
  const auto first = std::ranges::partition_point(series.moments, [&](const Moment& of) {
    return trace.time_of(of.steps.first).begin_ns() < trace.elapsed_ns() - ns;
  });
  // Where steps go on to the end, the hang is in none of them.
  if (first == series.moments.end() || !first->by_clock) return std::nullopt;
  const size_t place = first - series.moments.begin();
  const bool move = moved_to_the_end(trace);
  // Ranks that have always waited, beside others that go on, are only idle.
  if (const std::optional<double> usual_ns = longest_like_ns(trace, series, place, move);
      usual_ns ? static_cast<double>(ns) < kLeastHangSteps * *usual_ns : move)
    return std::nullopt;
  return place;
}

Explanation explain_hang(const query::Trace& trace, const Series& series, size_t ranks) {
  Explanation found = {{series.steps, series.wall_ns}, take_account(trace, series, ranks)};
  book_hang(found.account);
  Finding finding = {.kind = Finding::Kind::kStandstill,
                     .ranks = awaited_ranks(trace.whereabouts()),
                     .shape = When::Shape::kSpell,
                     .steps = series.steps,
                     .touched_steps = series.saved_steps,
                     .lost_ns = series.wall_ns};
  const bool is_stuck = series.work.max_ns > series.wall_ns / 2 && !moved_to_the_end(trace);
  finding.column = largest_column(trace, series, !is_stuck);
  finding.had_ended = present(trace, series.steps.end() - 1, finding.ranks).empty();
  found.part.column = is_stuck ? finding.column : std::nullopt;
  if (is_stuck) finding.top_column = largest_column(trace, series, true);
  found.findings = {finding};
  return found;
}

double time_after_steps_ns(const query::Trace& trace, const Series& series,
                           std::optional<size_t> group) {
  if (!reaches_the_end(trace, series)) return 0;
  const std::vector<RankRange> own = ranks_in(trace, group);
  const bool is_all = count_of(own) == trace.ranks();
  const auto is_own = [&](const auto& of) { return is_all || !overlap(of.ranks, own).empty(); };
  const Endings& endings = trace.endings();
  int64_t ns = lived_on_ns(trace, filtered(endings.deaths, is_own)).value_or(0);
  // Only this has the time outside all regions. It does not say whose finish it was.
  if (is_all) ns = std::max(ns, endings.last_finish_ns - trace.elapsed_ns());
  for (const Tail& tail : flattened<Tail>({endings.tails, trace.hang_note()}))
    ns = std::max(ns, tail.longest.empty() ? tail.sum_ns / trace.ranks() : longest_ns(tail, own));
  for (const Whereabouts& some : series.in_ticks() ? Places() : last_places(trace, series))
    ns = std::max(ns, is_own(some) ? some.longest_ms * kNsPerMs : 0);
  return static_cast<double>(std::max<int64_t>(ns, 0));
}

double least_hang_ns(const Series& series) {
  return std::max<double>(kLeastHangMs * kNsPerMs, kLeastHangSteps * longest_step_ns(series));
}

std::optional<Explanation> explain_hang_after_steps(const query::Trace& trace, const Series& series,
                                                    std::optional<size_t> group) {
  if (!reaches_the_end(trace, series) || series.in_ticks()) return std::nullopt;
  if (have_finished(trace, ranks_in(trace, group))) return std::nullopt;
  Places all =
      with_polls(trace, time_after_steps_ns(trace, series, {}), last_places(trace, series));
  // Ranks that were ahead began to wait during the last steps of the others.
  const bool have_all_ended = std::ranges::count(all, State::kRunning, &Whereabouts::state) == 0;
  auto ns = static_cast<double>(std::min(
      hung_for_ns(all),
      have_all_ended ? lived_on_ns(trace, trace.endings().deaths).value_or(INT64_MAX) : INT64_MAX));
  if (ns < least_hang_ns(series)) {
    all = places_in_alert(trace, series);
    if (all.empty()) return std::nullopt;
    ns = static_cast<double>(all[0].longest_ms * kNsPerMs);
  }

  const uint64_t end = series.moments.back().steps.end();
  const auto is_stuck = [&](const Whereabouts& of) {
    return !waits(of) && of.state != State::kFinished && 2.0 * of.longest_ms * kNsPerMs > ns;
  };
  Finding finding = {.kind = Finding::Kind::kStandstill,
                     .ranks = awaited_ranks(all),
                     .column = column_of(trace, filtered(all, waits)),
                     .shape = When::Shape::kSpell,
                     .follows_steps = true,
                     .steps = {end - 1, 1},
                     .touched_steps = 1,
                     .lost_ns = ns};
  if (const auto own = column_of(trace, filtered(all, is_stuck)); own && !is_wait(trace, *own))
    finding.top_column = std::exchange(finding.column, own);
  const std::vector<RankRange> long_dead =
      merged(flattened(mapped(filtered(trace.endings().deaths,
                                       [&](const Death& of) {
                                         return of.latest_ns &&
                                                2.0 * (*of.latest_ns - trace.elapsed_ns()) < ns;
                                       }),
                              &Death::ranks)));
  const auto has_ended = [&](const Whereabouts& of) {
    return of.state == State::kFinished || overlap(of.ranks, long_dead) == of.ranks;
  };
  finding.had_ended = std::ranges::all_of(filtered(all, std::not_fn(waits)), has_ended);

  Explanation found = {{{end, 0}, ns}, {.hung_ns = ns}, {finding}};
  const double ranks = count_of(ranks_in(trace, group));
  for (const Whereabouts& some : trace.whereabouts()) {
    if (some.wait && !has_ended(some)) continue;
    Account& account = found.account;
    const double count =
        group ? count_of(overlap(some.ranks, trace.groups()[*group].ranks)) : some.count;
    const Whereabouts stay = query::last_long_stay(some, trace.endings().tails);
    const double waited_ns = stay.wait && !has_ended(some) ? stay.shortest_ms * kNsPerMs : 0;
    const std::optional<int64_t> most_ns =
        has_ended(some) ? std::nullopt : query::most_work_ns(some, trace.endings().tails);
    const double share_ns =
        std::clamp<double>(ns - waited_ns, 0, most_ns.value_or(INT64_MAX)) * count / ranks;
    (some.state == State::kFinished ? account.finished_ns
     : has_ended(some)              ? account.dead_ns
     : some.region.empty()          ? account.untimed_ns
                                    : account.work_ns) += share_ns;
    account.hung_ns = std::max(account.hung_ns - share_ns, 0.0);
  }
  return found;
}

void book_hang(Account& account) {
  account.hung_ns +=
      std::exchange(account.imbalance_ns, 0) + std::exchange(account.communication_ns, 0);
  account.doubtful_ns = account.unlisted_ns = 0;
}

}  // namespace laggard::analysis
