#include "tree/alerts/hang_judge.h"

#include <algorithm>
#include <array>
#include <utility>

#include "format/roll.h"
#include "model/sequences.h"
#include "tree/alerts/stays.h"
#include "tree/alerts/symptoms.h"

namespace laggard::tree {
namespace {

using Stay = wire::Stay;
using StayList = std::vector<const Stay*>;

// Less than a beat, so that the next wave confirms a verdict. One look can be from the instant in
// which a suspended job resumed.
constexpr net::Time kConfirmation = 1s;
// A stay is overdue only if it is so many times the usual step, and the longest that has ended.
constexpr int kStepsInAHang = 3;
constexpr int kStaysInAHang = 2;
// If most ranks have done without one for so much longer than the patience, they do not need it.
constexpr net::Time kIdleForGood = 60s;

bool starts_with_any(std::string_view name, std::initializer_list<std::string_view> beginnings) {
  return std::ranges::any_of(beginnings, [&](auto start) { return name.starts_with(start); });
}

// Whether ranks in this wait may be getting something done. A program's own wait may be for a disk.
bool may_be_at_work(const Stay* stay) {
  return !stay->region().starts_with(kOtherWaits) &&
         (!stay->region().starts_with("MPI_") ||
          starts_with_any(stay->region(), {"MPI_File_", "MPI_Comm_"}));
}

bool is_poll(const Stay* stay) {
  return starts_with_any(stay->region(), {"MPI_Test", "MPI_Iprobe", "MPI_Improbe"});
}

// Calls that keep returning are a program that does nothing but communicate.
bool goes_on(const Stay* stay) { return stay->makes_calls() && !is_poll(stay); }

// These calls only wait for another rank. A collective may be moving a whole checkpoint.
bool only_waits(const Stay* stay) {
  return is_poll(stay) || starts_with_any(stay->region(), {"MPI_Recv", "MPI_Send", "MPI_Ssend",
                                                           "MPI_Probe", "MPI_Wait", "MPI_Barrier"});
}

uint32_t size_of(const Stay* stay) { return stay->party().count(); }
uint32_t ranks_in(const StayList& stays) { return sum_of(stays, size_of); }

net::Time longest_of(const StayList& stays) {
  return std::ranges::max(stays, {}, &Stay::longest_ms)->longest_ms() * 1ms;
}

net::Time shortest_of(const StayList& stays) {
  return std::ranges::min(stays, {}, &Stay::shortest_ms)->shortest_ms() * 1ms;
}

// Those that began during the last `length`, or just before.
StayList recent(const StayList& stays, net::Time length) {
  return filtered(stays,
                  [&](const Stay* of) { return of->shortest_ms() * 1ms <= length + kStall; });
}

// Whoever is in a crowd is waiting, whether or not the region says so.
StayList without_crowd(StayList stays, uint32_t least_crowd) {
  const auto crowd = std::ranges::max_element(stays, {}, size_of);
  if (stays.size() > 1 && size_of(*crowd) >= least_crowd) stays.erase(crowd);
  return stays;
}

StayList smallest_of(const StayList& stays) {
  const uint32_t fewest = size_of(std::ranges::min(stays, {}, size_of));
  return filtered(stays, [&](const Stay* stay) { return size_of(stay) == fewest; });
}

format::Whereabouts::State state_of(const Stay& stay) {
  switch (stay.state()) {
    case Stay::STOPPED:
      return format::Whereabouts::STOPPED;
    case Stay::DEAD:
      return format::Whereabouts::DEAD;
    case Stay::ENDED:
      return format::Whereabouts::ENDED;
    case Stay::FINISHED:
      return format::Whereabouts::FINISHED;
    default:
      return format::Whereabouts::RUNNING;
  }
}

format::Whereabouts whereabouts_of(const Stay& stay, const wire::Progress& progress) {
  // The alert's own list has all the ranks that matter.
  constexpr int kMostNumbers = 16;
  format::Whereabouts some;
  *some.mutable_ranks() = stay.party().ranks();
  some.mutable_ranks()->Truncate(std::min(some.ranks_size(), kMostNumbers));
  some.set_count(stay.party().count());
  some.set_state(state_of(stay));
  const bool broke_off = stay.state() == Stay::DEAD || stay.state() == Stay::ENDED;
  some.set_region(broke_off && stay.region().empty() ? format::kUnknownRegion : stay.region());
  some.set_sampled(std::ranges::any_of(progress.whereabouts(), [&](const format::Whereabouts& of) {
    return of.sampled() && of.region() == stay.region();
  }));
  some.set_wait(stay.state() == Stay::WAITS);
  if (broke_off || stay.state() == Stay::FINISHED) return some;
  some.set_shortest_ms(stay.shortest_ms());
  some.set_longest_ms(stay.longest_ms());
  return some;
}

}  // namespace

struct HangJudge::Standstill {
  enum class Kind { kNone, kSuspended, kStopped, kStuck, kAllWait };

  // Ranks whose stay is `too_old` idle for good, as a spare one does, and count for nothing.
  Standstill(const wire::Progress& progress, bool by_clock, net::Time too_old) {
    uint32_t spare = 0;
    for (const Stay& stay : progress.symptoms().stays()) {
      const bool runs = stay.state() == Stay::WORKS || stay.state() == Stay::WAITS;
      if (runs && stay.shortest_ms() * 1ms >= too_old) {
        spare += size_of(&stay);
      } else if (Stay::State_IsValid(stay.state())) {
        by_state.at(stay.state()).push_back(&stay);
      }
    }
    const StayList &stopped = in(Stay::STOPPED), &workers = in(Stay::WORKS);
    idle = ranks_in(stopped) + ranks_in(workers) + ranks_in(in(Stay::WAITS));
    busy = progress.active() - std::min(progress.active(), idle + spare);
    if (!stopped.empty()) {
      const bool are_all = ranks_in(stopped) > 1 && ranks_in(stopped) >= progress.active();
      blame(are_all ? Kind::kSuspended : Kind::kStopped, stopped);
    } else if (!workers.empty()) {
      blame_workers(by_clock);
    } else if (busy == 0 && idle > 0 && 2 * idle >= progress.running() &&
               std::ranges::none_of(in(Stay::WAITS), goes_on)) {
      blame_for_deadlock();
    }
  }

  const StayList& in(Stay::State state) const { return by_state.at(state); }

  void blame(Kind found, StayList stays) {
    kind = found;
    blamed = std::move(stays);
    length = longest_of(blamed);
  }

  // A step needs every rank. In ticks, one may well be at a long task while the others go on, so
  // the job stands still only for as long as all have stayed, or some have waited.
  void blame_workers(bool by_clock) {
    const StayList& workers = in(Stay::WORKS);
    const StayList waiters = recent(in(Stay::WAITS), longest_of(workers));
    if (busy > 0 && waiters.empty() && (by_clock || ranks_in(workers) > busy)) return;
    blame(Kind::kStuck, without_crowd(workers, idle / 2 + 1));
    // The rows show only some seconds later that a rank polls, so its wait is longer than it seems.
    if (!by_clock || std::ranges::any_of(waiters, &Stay::makes_calls)) return;
    const net::Time of_all = shortest_of(flattened<const Stay*>({workers, in(Stay::WAITS)}));
    awaited_for = std::max(busy == 0 ? of_all : 0s, waiters.empty() ? 0s : longest_of(waiters));
  }

  // All that are heard wait, so it is for one that has gone or is not heard, or else for each
  // other.
  void blame_for_deadlock() {
    kind = Kind::kAllWait;
    length = shortest_of(in(Stay::WAITS));
    const net::Time first_waited = longest_of(in(Stay::WAITS));
    for (const StayList& suspects :
         {in(Stay::UNHEARD), recent(in(Stay::DEAD), first_waited),
          recent(in(Stay::ENDED), first_waited), recent(in(Stay::FINISHED), first_waited),
          smallest_of(in(Stay::WAITS))}) {
      if (blamed.empty()) blamed = suspects;
    }
  }

  format::Alert alert(const wire::Progress& progress) const {
    // As many as a sentence names.
    constexpr size_t kMostWhereabouts = 6;
    wire::Party party;
    for (const Stay* stay : blamed) join_party(party, stay->party());
    const Stay& first = *std::ranges::max(blamed, {}, &Stay::longest_ms);
    format::Alert alert;
    alert.set_kind(format::Alert::HANG);
    *alert.mutable_ranks() = party.ranks();
    alert.set_count(party.count());
    alert.set_host(party.host());
    alert.set_region(first.function().empty() ? first.region() : first.function());
    alert.set_are_unheard(first.state() == Stay::UNHEARD);
    StayList told = alert.are_unheard() ? StayList() : blamed;
    for (const Stay* stay : flattened<const Stay*>({in(Stay::WORKS), in(Stay::WAITS)})) {
      if (std::ranges::count(told, stay) == 0) told.push_back(stay);
    }
    for (const Stay* stay : first_of(told, kMostWhereabouts))
      *alert.add_whereabouts() = whereabouts_of(*stay, progress);
    return alert;
  }

  std::array<StayList, Stay::State_ARRAYSIZE> by_state;
  uint32_t idle = 0;  // Of the running ranks that are heard, like the next.
  uint32_t busy = 0;
  Kind kind = Kind::kNone;
  StayList blamed;
  net::Time length{};
  net::Time awaited_for = net::kNoDeadline;  // If the others have stood still for less than that.
};

HangJudge::Verdict HangJudge::review(const wire::Progress& progress, bool by_clock, net::Time now) {
  using Kind = Standstill::Kind;
  const Standstill standstill(progress, by_clock,
                              by_clock && mostly_busy_at_
                                  ? now - *mostly_busy_at_ + patience_ + kIdleForGood
                                  : net::kNoDeadline);
  if (2 * standstill.busy > progress.running()) mostly_busy_at_ = now;
  if (standstill.kind == Kind::kSuspended) awake_since_ = now;
  const net::Time awake_for = awake_since_ ? now - *awake_since_ : net::kNoDeadline;
  // The stays that have just ended are judged by the routine as it was before them.
  if (progress.silent() == 0) learn_from(standstill, awake_for);
  habits_.observe(progress.symptoms());

  const auto has_held = [now](std::optional<net::Time>& since, bool holds) {
    since = holds ? std::optional(since.value_or(now)) : std::nullopt;
    return holds && now - *since >= kConfirmation;
  };
  const bool is_overdue = standstill.kind != Kind::kNone &&
                          std::min({standstill.length, standstill.awaited_for, awake_for}) >=
                              patience_with(standstill, is_excused(standstill, progress, now));
  Verdict verdict{.hang = {}, .lasted = standstill.length};
  if (has_held(overdue_since_, is_overdue)) verdict.hang = standstill.alert(progress);
  // While a job is being killed, the ranks that are left may make calls.
  verdict.moves_on =
      has_held(moving_since_, standstill.kind == Kind::kNone && standstill.busy > 0 &&
                                  progress.silent() == 0 && !progress.has_fresh_death());
  return verdict;
}

bool HangJudge::is_excused(const Standstill& standstill, const wire::Progress& progress,
                           net::Time now) {
  if (standstill.kind == Standstill::Kind::kStopped) return false;
  const StayList &workers = standstill.in(Stay::WORKS), &waiters = standstill.in(Stay::WAITS);
  const StayList idle = flattened<const Stay*>({workers, waiters});
  if (std::ranges::any_of(workers, &Stay::moves_bytes)) return true;

  // They may be waiting for a rank that writes a checkpoint, behind a cut in the tracer's links.
  if (progress.active() < progress.running() && (workers.empty() || waiters.empty())) return true;
  // Or for one that makes many calls as it does so.
  const auto is_busy_elsewhere = [&](const format::Whereabouts& some) {
    return some.state() == format::Whereabouts::RUNNING && !some.wait() &&
           some.shortest_ms() * 1ms < kShortestStay && !habits_.is_near_routine(some.region());
  };
  if (standstill.busy > 0 && std::ranges::any_of(progress.whereabouts(), is_busy_elsewhere))
    busy_elsewhere_at_ = now;
  if (busy_elsewhere_at_ && now - *busy_elsewhere_at_ < patience_) return true;

  const StayList astray = filtered(idle, [&](const Stay* stay) {
    return !habits_.is_near_routine(stay->region(), stay->function());
  });
  const auto works = [](const Stay* of) {
    return of->state() == Stay::WORKS || may_be_at_work(of);
  };
  if (std::ranges::any_of(astray, works)) return true;
  const bool has_left_routine = 2 * ranks_in(astray) >= standstill.idle;
  if (workers.empty()) return has_left_routine && !std::ranges::all_of(astray, only_waits);
  if (!waiters.empty() || standstill.busy > 0) return has_left_routine;
  // Nobody waits. The last ranks may be writing the results, or all may be in code without regions.
  return !standstill.in(Stay::FINISHED).empty() ||
         std::ranges::none_of(workers,
                              [&](const Stay* stay) { return habits_.is_routine(stay->region()); });
}

net::Time HangJudge::patience_with(const Standstill& standstill, bool is_excused) const {
  if (standstill.kind == Standstill::Kind::kStopped) return patience_;
  net::Time patience = std::max(patience_, kStepsInAHang * habits_.usual_step());
  if (is_excused)
    return std::max({patience, kLongPatience, kStaysInAHang * habits_.longest_stay()});
  for (const Stay* stay : standstill.blamed)
    patience = std::max(patience, kStaysInAHang * habits_.longest_stay_in(stay->region()));
  return patience;
}

// A wait for a rank that works says nothing of the region that waits.
void HangJudge::learn_from(const Standstill& standstill, net::Time awake_for) {
  const bool all_wait = standstill.kind == Standstill::Kind::kAllWait;
  std::map<std::string, Stay> going_on;
  for (const Stay* stay : standstill.in(all_wait ? Stay::WAITS : Stay::WORKS)) {
    if (stay->longest_ms() * 1ms <= awake_for && !stay->makes_calls())
      going_on.emplace(stay->region(), *stay);
  }
  for (const auto& [region, stay] : std::exchange(going_on_, going_on)) {
    const auto same = going_on.find(region);
    if (same == going_on.end() || (same->second.longest_ms() + kSilence / 1ms < stay.longest_ms()))
      habits_.note_end_of(stay);
  }
}

}  // namespace laggard::tree
