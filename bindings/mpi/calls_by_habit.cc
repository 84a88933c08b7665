// The part of a CallTimer that books a call by habit, and that learns habits. See habits.h.

#include "bytes_sent.h"
#include "call_timer.h"
#include "laggard/tool.h"
#include "outermost_call.h"

namespace laggard::mpi {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
// The count of a site's calls may lag by one part in so many.
constexpr uint32_t kCallsOfLag = 16;
// The recorder's own state lies between the ring's header and its accounts.
constexpr size_t kLinesOfRecorder = 5;

const char* ring_of(const OpenPiece* piece) {
  return reinterpret_cast<const char*>(piece) - offsetof(RingHeader, open);
}

}  // namespace

void CallTimer::list_places_of_habits() {
  if (piece_ == nullptr) return;
  habits_places_.add(__start_laggard_habit, __stop_laggard_habit);
  habits_places_.add(reinterpret_cast<const void*>(laggard_switch), 6 * kLineBytes);
  habits_places_.add(&piece_->start.deadline_ticks);
  habits_places_.add(&piece_->last_ticks,
                     offsetof(OpenPiece, stack[1]) - offsetof(OpenPiece, last_ticks));
  habits_places_.add(ring_of(piece_) + RingOffsets::kRecorder, kLinesOfRecorder * kLineBytes);
  habits_places_.add(&file_.now, 3 * kLineBytes);
  habits_places_.add(&traffic_, 4 * kLineBytes);
  habits_places_.add(&outermost);
  habits_places_.add(__start_laggard_read, __stop_laggard_read);
}

[[gnu::noinline]] LAGGARD_REPEATS void CallTimer::warm_up_habits(int64_t now) {
  habits_.warm_up_sequel();
  warm_up(&next_[site_], 1);
  habits_places_.fetch_pages();
  habits_places_.fetch_lines();
  warm_up(&file_.visits[file_.visits_logged.load(kRelaxed) % paths::kVisits], 1);
  habits_.warm_up_lines_of_sequel();
  if (now >= piece_->start.deadline_ticks) places.publishing.fetch_pages();
}

// The ring has then booked some of the work, as a step does, in the meter that stood in for it.
[[gnu::noinline]] LAGGARD_REPEATS bool CallTimer::holds_after_recorder(const Habit& habit) const {
  const auto [now, innermost] = laggard_now();
  return now != 0 && innermost < 0 && file_.now.meter.load(kRelaxed) == habit.work_meter;
}

[[gnu::flatten]] LAGGARD_REPEATS bool CallTimer::enter_by_habit(uint8_t call, uint64_t pc,
                                                                uint64_t sp) {
  if (!is_plain_ || !has_habits_) return false;
  const int64_t now = ticks();
  const int64_t passed = now - changed_at_;
  if (is_cold(now)) warm_up_habits(now);
  Habit* const habit = habits_.find(next_[site_].first_habit, site_, call, pc, sp);
  if (habit == nullptr || has_new_paths()) [[unlikely]]
    return false;
  if ((piece_->last_ticks != changed_at_ || piece_->depth != 0) && !holds_after_recorder(*habit))
    return false;
  if (!habit->work_offer.takes(passed, price_ticks_)) [[unlikely]] {
    hand_on(habit->work_offer);
    return false;
  }
  MeterTable::count_visit(file_.meters[habit->work_meter], passed);
  if (passed >= logged_visit_ticks_) log_visit(habit->work_meter, passed, now);
  next_[site_].meter = habit->work_meter;
  next_[site_].region = habit->work_region;
  site_ = habit->site;
  if (++habit->uncounted_calls == habit->batch) [[unlikely]] {
    sites_.count_calls(site_, std::exchange(habit->uncounted_calls, 0));
    habit->batch = std::min<uint32_t>(1 + file_.sites[site_].calls / kCallsOfLag, UINT8_MAX);
  }
  habit_ = habit;
  is_plain_ = false;
  is_in_call_ = true;
  laggard_switch(habit->work_region, habit->call_region, now);
  show(habit->call, habit->call_meter, now);
  return true;
}

[[gnu::flatten]] LAGGARD_REPEATS bool CallTimer::leave_by_habit() {
  Habit* const habit = habit_;
  if (habit == nullptr) [[unlikely]]
    return false;
  const int64_t now = ticks();
  const int64_t passed = now - changed_at_;
  const Next next = next_[site_];
  // A new path is told apart while its first long call lasts.
  if (next.meter == MeterTable::kNoMeter || (habit->depth == 0 && has_new_paths()) ||
      !habit->call_offer.takes(passed, price_ticks_)) [[unlikely]]
    return false;
  MeterTable::count_visit(file_.meters[habit->call_meter], passed);
  habits_.note_end(*habit);
  has_habits_ = habits_.has(next.first_habit);
  habit_ = nullptr;
  is_plain_ = true;
  is_in_call_ = false;
  laggard_switch(habit->call_region, next.region, now);
  show({.before = site_}, next.meter, now);
  return true;
}

[[gnu::noinline]] void CallTimer::hand_on(Habit::Offer& offer) {
  meters_.raise(offer.bid, offer.ticks);
  meters_.raise(offer.other_bid, std::exchange(offer.ticks, 0));
}

[[gnu::noinline]] LAGGARD_TIMES void CallTimer::review_habits() {
  is_plain_ = is_plain_call_ && site_ != paths::kNoSite && times_work_ && piece_ != nullptr &&
              (!has_had_files_ || files_.is_empty()) && !counts_bytes;
  if (!is_plain_) return;
  const auto renew = [&] {
    stacks_unwound_ = file_.stacks_unwound.load(std::memory_order_acquire);
    habits_.forget_unless(version());
  };
  renew();
  if (plain_before_ != paths::kNoSite && sites_.has_copied(site_)) {
    learn_habit();
    renew();  // One bid may have displaced another.
  }
  price_ticks_ = std::min<int64_t>(meters_.least_price(), UINT32_MAX);
  has_habits_ = habits_.has(next_[site_].first_habit);
}

[[gnu::noinline]] void CallTimer::learn_habit() {
  Habit::Number& first = next_[plain_before_].first_habit;
  const uint8_t number = call_bid_->purpose.call;
  if (file_.sites[site_].sp != caller_.sp ||
      habits_.find(first, plain_before_, number, caller_.pc, caller_.sp) != nullptr)
    return;
  const paths::Purpose call = choose_bid(paths::Activity::kCall, number);
  const MeterTable::Bid& work = meters_.bid_of({.before = plain_before_, .after = site_});
  const int16_t work_meter = meters_.meter_for(work);
  const int16_t call_meter = meters_.meter_for(*call_bid_);
  if (work_meter == MeterTable::kNoMeter || call_meter == MeterTable::kNoMeter) return;
  Habit* const habit = habits_.add(first, plain_before_, caller_.pc);
  if (habit == nullptr) return;

  // No call matches one whose path cannot be checked.
  const std::optional<size_t> depth = sites_.copy_callers(site_, habit->callers);
  habit->sp = depth ? caller_.sp : 0;
  habit->depth = static_cast<uint8_t>(depth.value_or(0));
  habit->site = site_;
  habit->uncounted_calls = 0;
  habit->batch = 1;
  habit->call = call;
  habit->work_meter = static_cast<uint8_t>(work_meter);
  habit->call_meter = static_cast<uint8_t>(call_meter);
  habit->work_region = static_cast<int16_t>(meters_.region(work_meter));
  habit->call_region = static_cast<int16_t>(meters_.region(call_meter));
  habit->work_offer = {.bid = meters_.if_open(work)};
  Habit::Offer& offer = habit->call_offer = {.bid = meters_.if_open(*call_bid_)};
  if (path_without_meter_ && sites_.is_one_of_several(site_)) {
    offer.other_bid =
        std::exchange(offer.bid, meters_.if_open(meters_.bid_of(*path_without_meter_)));
    if (offer.bid == MeterTable::kNoBid) std::swap(offer.bid, offer.other_bid);
  }
  const auto* const accounts =
      reinterpret_cast<const Account*>(ring_of(piece_) + RingOffsets::kAccounts);
  for (const int16_t meter : {work_meter, call_meter}) {
    lines_.add(&file_.meters[meter].visits);
    lines_.add(&accounts[account_of(meters_.region(meter))].added_ns);
  }
  traffic_.list_lines(lines_);
  habit->lines = lines_;
}

}  // namespace laggard::mpi
