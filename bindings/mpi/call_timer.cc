#include "call_timer.h"

#include <algorithm>
#include <utility>

#include "laggard/tool.h"

namespace laggard::mpi {

using paths::Activity;
using paths::kNoRegion;
using paths::kNoSite;
using paths::Purpose;

namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr int16_t kNoMeter = MeterTable::kNoMeter;

// Polls that follow each other this closely have no work between them worth the name. Nor have
// one-sided calls, with which a program polls another's memory.
constexpr int64_t kSpinGapNs = 1000;
// A spin's first call is timed, then every second, every fourth and so on, up to this.
constexpr uint32_t kLongestSkip = 63;
// A spin that handles a message and is back this soon goes on where it was.
constexpr int64_t kSpinPauseNs = 50'000;
// A block has room for 256 regions, and most of that is for those that a program names itself.
constexpr uint32_t kMetersBesideOwnRegions = 64;
constexpr uint32_t kMetersAlone = 240;

}  // namespace

CallTimer::CallTimer(const OwnPathFile& file, bool times_work)
    : file_(file.contents()),
      times_work_(times_work),
      rate_(file.rate()),
      spin_gap_ticks_(rate_.to_ticks(kSpinGapNs)),
      spin_pause_ticks_(rate_.to_ticks(kSpinPauseNs)),
      logged_visit_ticks_(rate_.to_ticks(paths::kShortestLoggedVisitNs)),
      sites_(file_, stack_),
      meters_(file, times_work_ ? kMetersAlone : kMetersBesideOwnRegions) {
  for (auto& meters : meter_after_) std::ranges::fill(meters, kNoMeter);
  if (times_work_) switch_to({}, meters_.shared_meter(Activity::kWork), laggard_now().ticks);
}

[[gnu::flatten]] void CallTimer::enter(const Call& call) {
  auto [now, innermost] = laggard_now();
  if (now == 0) return;
  if (is_in_call_) [[unlikely]]
    innermost = forget_call(now, innermost);
  const auto within = static_cast<int16_t>(std::max<int>(innermost, kNoRegion));
  if (within != within_) polled_in_vain_ = false;
  within_ = within;
  if (within == kNoRegion ? !times_work_ : laggard_region_kind(within) == LAGGARD_WAIT) {
    changed_at_ = now;
    site_ = kNoSite;
    polls_to_skip_ = skips_given_ = 0;
    return;
  }
  is_in_call_ = true;
  if (ends_spin(call, now)) begin_call(call, now);
  // The agent gives the time of a long call to the open region, before the call has ended.
  if (within != kNoRegion) {
    begun_region_ = meters_.region(meters_.meter_for(*call_bid_));
    laggard_begin_lasting(begun_region_);
  }
}

// Returns the innermost region that is left.
int CallTimer::forget_call(int64_t now, int innermost) {
  is_in_call_ = polled_in_vain_ = false;
  if (within_ == kNoRegion || innermost != begun_region_) return innermost;
  laggard_switch(within_, -1, now);
  laggard_end(begun_region_);
  return within_;
}

void CallTimer::begin_call(const Call& call, int64_t now) {
  const uint16_t before = site_;
  site_ = within_ == kNoRegion ? sites_.find(call.caller, before) : kNoSite;
  // Programs also put syncs around their work. Only one that is repeated is a poll.
  const uint64_t sync_pc = call.kind == CallKind::kSync ? call.caller.pc : 0;
  const bool polls_again = std::exchange(sync_pc_, sync_pc) == sync_pc && call.is_poll();
  const bool is_one_sided = call.kind == CallKind::kOneSided;
  if (std::exchange(was_one_sided_, is_one_sided) && is_one_sided &&
      now - changed_at_ <= spin_gap_ticks_) {
    past_region_ = meters_.region(meters_.meter_for(*call_bid_));
  } else if (polled_in_vain_ && polls_again) {
    book_work({Activity::kBetweenPolls, call.number, within_, before, site_}, call.caller, now);
  } else if (within_ == kNoRegion) {
    book_work({.before = before, .after = site_}, call.caller, now);
  } else {
    past_region_ = -1;
  }

  const Purpose purpose{Activity::kCall, call.number, within_, kNoSite, sites_.first_alike(site_)};
  call_bid_ = &meters_.bid_of(purpose);
  switch_to(purpose, meters_.meter_for(*call_bid_), now);
}

// If the program is still spinning, the call before this one just goes on.
bool CallTimer::ends_spin(const Call& call, int64_t now) {
  const uint32_t skipped = std::exchange(skips_given_, 0) - std::exchange(polls_to_skip_, 0);
  if (!polled_in_vain_) return true;

  const int64_t ticks = now - changed_at_;
  const int64_t polling_ticks = skipped * poll_ticks_;
  const bool spins = call.is_poll() && ticks <= polling_ticks + (skipped + 1) * spin_gap_ticks_;
  if (call.is_poll()) skip_length_ = spins ? std::min(2 * skip_length_ + 1, kLongestSkip) : 0;
  if (!spins && skipped == 0) return true;

  const int64_t spun_ticks = spins ? ticks : std::min(ticks, polling_ticks);
  const int16_t meter = meters_.book(*call_bid_, spun_ticks, now);
  past_region_ = meters_.region(meter);
  switch_to(call_bid_->purpose, meter, changed_at_ + spun_ticks);
  spun_until_ = changed_at_;
  if (!spins && call.is_poll()) {
    file_.broken_spin_ticks.store(file_.broken_spin_ticks.load(kRelaxed) + ticks - spun_ticks,
                                  kRelaxed);
  }
  return !spins;
}

[[gnu::flatten]] void CallTimer::leave(bool polled_in_vain) {
  if (!std::exchange(is_in_call_, false)) return;
  const int64_t now = laggard_now().ticks;
  poll_ticks_ = now - changed_at_;
  past_region_ = meters_.region(meters_.book(*call_bid_, poll_ticks_, now));
  polled_in_vain_ = polled_in_vain;
  if (now - spun_until_ > spin_pause_ticks_) skip_length_ = 0;
  const bool may_spin = polled_in_vain && poll_ticks_ <= 2 * spin_gap_ticks_;
  polls_to_skip_ = skips_given_ = may_spin ? skip_length_ : 0;

  int16_t next = kNoMeter;
  if (times_work_) {
    if (site_ != kNoSite) next = meter_after_[polled_in_vain][site_];
    if (next == kNoMeter) next = meters_.shared_meter(Activity::kWork);
  }
  switch_to({.before = site_}, next, now);
  if (within_ != kNoRegion) laggard_end(begun_region_);
}

void CallTimer::finish(const paths::Registers& caller) {
  const auto [now, innermost] = laggard_now();
  if (now == 0 || !times_work_ || innermost >= 0) return;
  book_work({.before = site_, .after = sites_.find(caller, site_)}, caller, now);
  switch_to({}, kNoMeter, now);
}

void CallTimer::book_work(Purpose purpose, const paths::Registers& caller, int64_t now) {
  const int64_t ticks = now - changed_at_;
  MeterTable::Bid& bid = meters_.bid_of(purpose);
  const int16_t meter = meters_.book(bid, ticks, now);
  past_region_ = meters_.region(meter);
  sites_.copy_stack(purpose.after, caller, /*matters=*/bid.meter != kNoMeter);
  if (purpose.before != kNoSite) meter_after_[polled_in_vain_][purpose.before] = meter;
  if (ticks >= logged_visit_ticks_) log_visit(meter, ticks, now);
}

void CallTimer::log_visit(int16_t meter, int64_t ticks, int64_t now) {
  const uint64_t logged = file_.visits_logged.load(kRelaxed);

  file_.visits[logged % paths::kVisits] = {now, static_cast<uint64_t>(ticks),
                                           static_cast<uint8_t>(meter)};
  file_.visits_logged.store(logged + 1, std::memory_order_release);
}

void CallTimer::switch_to(Purpose purpose, int16_t meter, int64_t now) {
  laggard_switch(past_region_, times_work_ ? meters_.region(meter) : -1, now);
  changed_at_ = now;
  file_.now.purpose.store(purpose, kRelaxed);
  file_.now.meter.store(static_cast<uint32_t>(meter), kRelaxed);
  file_.now.since_ticks.store(now, kRelaxed);
}

}  // namespace laggard::mpi
