#include "paths/phases.h"

#include <algorithm>
#include <utility>

namespace laggard::paths {
namespace {

// A rare checkpoint must not rename the waits of every step. So a path that alternates with another
// is its rival only with this share of that one's calls, or with so many of its own. The share is
// far from the round intervals at which programs do things.
constexpr double kLeastShareOfCalls = 1 / 23.0;
constexpr uint32_t kAmpleCalls = 1000;
// Nor must the set-up. A path that only comes before or after another needs so many calls.
constexpr uint32_t kCallsOfPhase = 20;
// A function with this share of the work is no mere helper for communication. It stays so down to
// the second, or its waits would change their names back and forth.
constexpr double kLargeShareOfWork = 0.25;
constexpr double kLeastShareOfWork = 0.15;
// An idle host works only in such helpers. So it is taken to have worked for this share of the
// time.
constexpr double kLeastLoad = 0.1;

bool passes(const Chain& chain, std::string_view function) {
  return std::ranges::find(chain, function) != chain.end();
}

bool is_rival(const Phases::Path& other, const Phases::Path& path) {
  if (!path.alternates.contains(&other)) return other.calls >= kCallsOfPhase;
  return other.calls >= std::clamp<double>(kLeastShareOfCalls * path.calls, 2, kAmpleCalls);
}

// Empty if `other` lacks that function, or was cut short there.
std::string_view caller_in(const Chain& other, std::string_view function) {
  const auto callee = std::ranges::find(other, function);
  return other.end() - callee > 1 ? callee[1] : std::string_view();
}

}  // namespace

Phases::Path& Phases::path_of(const Chain& chain) {
  return routines_[chain.front()].try_emplace(chain, Path{chain}).first->second;
}

void Phases::note_calls(std::span<const Taken> all_of_process) {
  // Several sites may have one path.
  std::map<std::string_view, std::map<Path*, Taken>> by_routine;
  for (const Taken& site : all_of_process) {
    Taken& all = by_routine[site.path->chain.front()].try_emplace(site.path, site).first->second;
    all.first_moment = std::min(all.first_moment, site.first_moment);
    all.last_moment = std::max(all.last_moment, site.last_moment);
    site.path->calls = std::max(site.path->calls, site.calls);
  }
  for (const auto& [routine, paths] : by_routine) {
    for (const auto& [path, own] : paths) {
      for (const auto& [other, its] : paths) {
        if (other != path && its.first_moment <= own.last_moment &&
            own.first_moment <= its.last_moment)
          path->alternates.insert(other);
      }
    }
    choose_rivals(routines_[routine]);
  }
}

void Phases::choose_rivals(Routine& routine) {
  for (auto& [chain, path] : routine) {
    std::vector<const Path*> rivals;
    for (const auto& [its_chain, other] : routine) {
      if (&other != &path && is_rival(other, path)) rivals.push_back(&other);
    }
    if (rivals != path.rivals) ++version_;
    path.rivals = std::move(rivals);
  }
}

void Phases::add_work(const Chain& around, double ns) {
  worked_ns_ += ns;
  for (const std::string_view function : around) work_in_[function].ns += ns;
}

void Phases::add_time(double ns) {
  lasted_ns_ += ns;
  const double all_ns = std::max(worked_ns_, kLeastLoad * lasted_ns_);
  for (auto& [function, work] : work_in_) {
    const bool is_large =
        work.ns > (work.is_large ? kLeastShareOfWork : kLargeShareOfWork) * all_ns;
    if (std::exchange(work.is_large, is_large) != is_large) ++version_;
  }
}

bool Phases::holds_much_work(std::string_view function) const {
  const auto work = work_in_.find(function);
  return work != work_in_.end() && work->second.is_large;
}

// Outwards from the routine, each function whose callee has other callers is a better answer than
// the last. The search ends at a function that holds much work: its own callers would only join the
// phases inside it again, and take its waits out of it.
Phases::Division Phases::divide(const Path& path) const {
  const Chain& chain = path.chain;
  Division division;
  for (size_t place = 1; place < chain.size() && !holds_much_work(chain[place - 1]); ++place) {
    const auto has_other_caller = [&](const Path* rival) {
      const std::string_view caller = caller_in(rival->chain, chain[place - 1]);
      if (caller.empty() || caller == chain[place]) return false;
      // One path may only lack a function that the compiler has inlined. That is no reason to give
      // up a phase that has been found.
      return division.phase == 0 || !(passes(chain, caller) || passes(rival->chain, chain[place]));
    };
    if (std::ranges::any_of(path.rivals, has_other_caller)) division.phase = place;
  }
  const bool divides_others =
      std::ranges::any_of(path.rivals, [&](const Path* rival) { return is_rival(path, *rival); });
  if (division.phase == 0 || !divides_others) return division;
  const auto holds_all = [&](size_t place) {
    return std::ranges::all_of(
        path.rivals, [&](const Path* rival) { return passes(rival->chain, chain[place]); });
  };
  division.around_all = division.phase;
  while (division.around_all + 1 < chain.size() && !holds_all(division.around_all))
    ++division.around_all;
  return division;
}

}  // namespace laggard::paths
