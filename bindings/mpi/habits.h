// Most calls repeat what the program did a step ago: the same work, and then the same call. The
// work pushes all of a wrapper's code and data out of the caches, and waiting for them line by line
// takes far longer than the wrapper does. So a *habit* has in one place all that the books need for
// such a call, and the first call after long work asks at once for all that the next few will
// touch. The recording thread only.
#pragma once

#include <bit>
#include <span>

#include "lines_of_call.h"
#include "meter_table.h"
#include "site_table.h"

namespace laggard::mpi {

struct alignas(2 * kLineBytes) Habit {
  using Number = uint16_t;
  static constexpr Number kNone = UINT16_MAX;

  static uint64_t key_of(uint64_t pc, uint16_t site_before) { return pc << 16 | site_before; }

  // Time for a bid that has yet to earn its meter. It is handed on before it could.
  struct Offer {
    uint32_t ticks = 0;
    MeterTable::OpenBid bid = MeterTable::kNoBid;
    MeterTable::OpenBid other_bid = MeterTable::kNoBid;

    bool takes(int64_t more, int64_t price) {
      if (bid == MeterTable::kNoBid) return true;
      if (ticks + more >= price) return false;
      ticks += more;
      return true;
    }
  };

  // The addresses lie on the thread's own stack, which was checked when they were learnt.
  bool is_path_of(uint64_t callers_sp) const {
    if (callers_sp != sp) return false;
    const auto* const stack = pointer_at<const uint64_t>(callers_sp);
    uint64_t differences = 0;
#pragma GCC unroll 1
    for (const paths::ReturnAddress& caller : std::span(callers, depth))
      differences |= stack[caller.words_above_sp] ^ std::bit_cast<uint64_t>(caller);
    return differences << 16 == 0;
  }

  uint64_t key = 0;
  uint64_t sp = 0;
  paths::Purpose call;
  // If long work follows it: a bit for each of the habits around it that came next the last time.
  uint64_t sequel = 0;
  Offer work_offer;
  Offer call_offer;
  Number sibling = kNone;  // Another that follows the same site.
  uint16_t site = paths::kNoSite;
  int16_t work_region = 0;
  int16_t call_region = 0;
  uint8_t work_meter = 0;
  uint8_t call_meter = 0;
  uint8_t depth = 0;
  // The site's calls are counted in batches, which grow with their number.
  uint8_t uncounted_calls = 0;
  uint8_t batch = 1;

  alignas(kLineBytes) LinesOfCall lines;
  paths::ReturnAddress callers[paths::kMaxFrames] = {};
};
static_assert(offsetof(Habit, lines) == kLineBytes);

class Habits {
 public:
  static constexpr size_t kMost = 256;

  explicit Habits(Habit (&room)[kMost]) : habits_(room) {}

  // Habits hold while the sites, the meters and the bids stay as they were.
  uint32_t version() const { return version_; }
  void forget_unless(uint32_t version) {
    if (std::exchange(version_, version) == version) return;
    used_ = 0;
    leader_ = Habit::kNone;
  }

  bool has(Habit::Number number) const { return number < used_; }

  // `first` is the first of those that followed that site, or any number at all. The one that is
  // found becomes the first, so that rare ones are not read on the way.
  Habit* find(Habit::Number& first, uint16_t site_before, uint8_t call, uint64_t pc, uint64_t sp) {
    for (Habit::Number* link = &first; *link < used_; link = &habits_[*link].sibling) {
      Habit& habit = habits_[*link];
      if (habit.key != Habit::key_of(pc, site_before) || habit.call.call != call ||
          !habit.is_path_of(sp))
        continue;
      const Habit::Number number = std::exchange(*link, habit.sibling);
      habit.sibling = std::exchange(first, number);
      return &habit;
    }
    return nullptr;
  }

  // The place for one that follows that site, with its key, or null if there is no room.
  Habit* add(Habit::Number& first, uint16_t site_before, uint64_t pc) {
    if (first < used_ && static_cast<uint16_t>(habits_[first].key) != site_before)
      first = Habit::kNone;
    Habit::Number* link = &first;
    for (int siblings = 0; *link < used_; link = &habits_[*link].sibling) {
      if (++siblings == kMostSiblings) return nullptr;
    }
    if (used_ == kMost) return nullptr;
    Habit& habit = habits_[*link = used_++];
    habit.key = Habit::key_of(pc, site_before);
    habit.sibling = Habit::kNone;
    habit.sequel = 0;
    return &habit;
  }

  // At the end of a call by habit.
  void note_end(const Habit& habit) {
    last_ = static_cast<Habit::Number>(&habit - habits_);
    forecast_ = habit.sequel;
    if (const unsigned place = last_ - leader_ + kPlaceOfLeader; place < 64)
      sequel_ |= uint64_t{1} << place;
  }

  // After long work, call both, and between them ask for what all calls need. The second reads what
  // the first has asked for.
  [[gnu::always_inline]] void warm_up_sequel() const {
    for_each_forecast([](const Habit& habit) { warm_up(&habit, 5 * kLineBytes); });
  }
  [[gnu::always_inline]] void warm_up_lines_of_sequel() {
    for_each_forecast([](const Habit& habit) { habit.lines.fetch(); });
    if (leader_ != Habit::kNone) habits_[leader_].sequel = sequel_;
    leader_ = last_;
    sequel_ = 0;
  }

 private:
  // Habits have numbers in the order in which they first came.
  static constexpr unsigned kPlaceOfLeader = 32;
  // A longer search would take as long as the long way does.
  static constexpr int kMostSiblings = 6;

  template <typename Visit>
  [[gnu::always_inline]] void for_each_forecast(Visit visit) const {
#pragma GCC unroll 1
    for (uint64_t left = forecast_; left != 0; left &= left - 1)
      visit(habits_[(last_ + std::countr_zero(left) - kPlaceOfLeader) % kMost]);
  }

  uint64_t forecast_ = 0;  // The sequel of the last.
  uint64_t sequel_ = 0;    // What has come since the leader, which the latest long work followed.
  Habit::Number last_ = 0;
  Habit::Number leader_ = Habit::kNone;
  Habit::Number used_ = 0;
  uint32_t version_ = 0;
  Habit* const habits_;
};

}  // namespace laggard::mpi
