#include "analysis/causes/hang.h"

#include <utility>

#include "query/selection.h"

namespace laggard::analysis {
namespace {

// A run may well be ended in the middle of a wait that is shorter than this.
constexpr int64_t kLeastHangMs = 2'000;

bool has_waited(const Whereabouts& of) { return of.wait && of.longest_ms >= kLeastHangMs; }

}  // namespace

std::optional<size_t> find_hang(const query::Trace& trace, const Series& series) {
  const std::vector<Whereabouts>& all = trace.whereabouts();
  // A stopped process is a cause of its own, which the scheduler's counts show.
  if (std::ranges::none_of(all, has_waited) || !trace.has_clock() ||
      std::ranges::count(all, Whereabouts::State::kStopped, &Whereabouts::state) > 0)
    return std::nullopt;
  // It began when the last of those that wait began to.
  int64_t ms = INT64_MAX;
  for (const Whereabouts& some : all) {
    if (some.wait && some.state != Whereabouts::State::kFinished)
      ms = std::min(ms, some.shortest_ms);
  }
  if (ms < kLeastHangMs || ms == INT64_MAX) return std::nullopt;
  const int64_t start_ns = trace.elapsed_ns() - ms * 1'000'000;
  const auto first = std::ranges::partition_point(series.moments, [&](const Moment& of) {
    return trace.time_of(of.steps.first).begin_ns() < start_ns;
  });
  // Where steps go on to the end, the hang is in none of them.
  if (first == series.moments.end() || !first->by_clock) return std::nullopt;
  return first - series.moments.begin();
}

Explanation explain_hang(const query::Trace& trace, const Series& series, size_t ranks) {
  Explanation found = {{series.steps, series.wall_ns}, take_account(trace, series, ranks)};
  book_hang(found.account);
  Finding finding = {.kind = Finding::Kind::kStandstill,
                     .shape = When::Shape::kSpell,
                     .steps = series.steps,
                     .touched_steps = series.saved_steps,
                     .lost_ns = series.wall_ns};
  // Those that do not wait keep the others waiting, and more so if they run than if they have left.
  for (const bool finished : {false, true}) {
    std::vector<RankRange> ranges;
    for (const Whereabouts& some : trace.whereabouts()) {
      if (finished ? some.state == Whereabouts::State::kFinished
                   : !some.wait && some.state != Whereabouts::State::kFinished)
        append(ranges, some.ranks);
    }
    if (finding.ranks.empty()) finding.ranks = query::rank_list(merged(std::move(ranges)));
  }
  const bool any_works = series.work.max_ns > series.wall_ns / 2;
  finding.column = largest_column(trace, series, !any_works);
  found.part.column = any_works ? finding.column : std::nullopt;
  if (any_works) finding.top_column = largest_column(trace, series, true);
  found.findings = {finding};
  return found;
}

void book_hang(Account& account) {
  account.hung_ns +=
      std::exchange(account.imbalance_ns, 0) + std::exchange(account.communication_ns, 0);
  account.doubtful_ns = account.unlisted_ns = 0;
}

}  // namespace laggard::analysis
