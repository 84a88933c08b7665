// The part of a WatchedProcess that says when a look would learn nothing, and can be left out. See
// journal/quiet-beats.md.

#include <algorithm>
#include <utility>

#include "paths/watched_process.h"

namespace laggard::paths {
namespace {

// A steady process goes without a look for so long, and for at most this share of its age.
constexpr int64_t kLongestSteadyNs = 10'000'000'000;
constexpr int64_t kLooksInAnAge = 4;
// So many samples may show that two known functions have changed their shares.
constexpr size_t kSamplesOfLook = 12;
constexpr double kLeastShareOfProfile = 0.05;

}  // namespace

void WatchedProcess::expect_steadiness() {
  using Kind = Steadiness::Expected::Kind;
  std::vector<Steadiness::Expected> meters;
  for (const Use& use : profile_.uses()) {
    const Kind kind = is_poll(use.purpose.call) || use.purpose.has_untimed_polls() ? Kind::kPoll
                      : !use.is_call()                                             ? Kind::kWork
                      : use.stretch->name->number ? Kind::kNamedCall
                                                  : Kind::kUnnamedCall;
    const Spell& spell = use.present;
    const double visit_ns = use.is_call() ? (use.visits > 0 ? use.ns / use.visits : 0)
                                          : (spell.visits > 0 ? spell.ns / spell.visits : 0);
    meters.push_back(
        {kind, log_.leader_of(meters.size()), visit_ns, {use.read_ns, use.read_visits}});
  }
  steadiness_.expect(std::move(meters));
  visits_seen_ = visits_looked_at_ = log_.count();
  stacks_looked_at_ = file_->stacks_unwound;
  seen_ns_ = looked_ns_;
}

// Whatever a look does for waits, sleep, other threads and new code needs one on every beat.
bool WatchedProcess::may_be_steady() const {
  return doubt_ < kLeastDoubt && !naming_.stuck_in && !sleeps() && !lost_cores_.has_polled() &&
         !log_.purpose().has_untimed_polls() && profile_.unsettled_are_spells() &&
         collector_.working_threads() == 1 && !collector_.has_passing_threads() &&
         !paths_.has_seen_python() && !paths_.has_replaced_code() && file_->callers_seen == 0 &&
         file_->stacks_copied == stacks_looked_at_ && file_->stand_ins_logged == next_stand_in_ &&
         file_->meters_used == steadiness_.meters() && file_->has_called_finalize == 0;
}

bool WatchedProcess::is_steady() {
  const int64_t pause_ns =
      std::min(kLongestSteadyNs, (looked_ns_ - file_->opened_ns) / kLooksInAnAge);
  if (clock_ns(CLOCK_MONOTONIC) - looked_ns_ >= pause_ns || !may_be_steady()) return false;
  if (const std::lock_guard lock(exchange_->mutex);
      exchange_->ended || own_regions_ != exchange_->own_regions)
    return false;

  collector_.take();
  const auto is_usual = [&](uint16_t meter, Name* name) {
    return meter < named_.size() && profile_.uses()[meter].stretch->usual.shares.contains(name);
  };
  const auto totals_of = [&](size_t number) {
    const Meter& meter = file_->meters[number];
    return Steadiness::Totals{static_cast<double>(meter.ticks) * file_->ns_per_tick,
                              static_cast<double>(meter.visits)};
  };
  // The log must still hold all visits at the next look, even if they come a little faster.
  const uint64_t lately = log_.count() - std::exchange(visits_seen_, log_.count());
  if (visits_seen_ - visits_looked_at_ + lately + lately / 4 > VisitLog::kSafeVisits ||
      log_.present().ns() >= Steadiness::kMostChangeNs || log_.open_rest() || !may_be_steady() ||
      has_rising_path() || !collector_.has_only_few(kSamplesOfLook, is_usual) ||
      !steadiness_.holds(totals_of))
    return false;
  seen_ns_ = log_.now_ns();
  has_news_ = false;
  return true;
}

// Equal processes must go by one profile, or they would seem to differ.
bool WatchedProcess::has_old_profile() const {
  for (size_t meter = 0; meter < named_.size(); ++meter) {
    const Use& use = profile_.uses()[meter];
    if (!use.is_call() && use.recent_ns > kLeastShareOfProfile * period_ns_ &&
        named_[meter].version != use.stretch->version)
      return true;
  }
  return false;
}

}  // namespace laggard::paths
