// Finds out whether a loop of dense polls gets anything done between them. Time cannot tell, since
// a loop that waits may back off, or go through a list of tasks that are not ready. But such a loop
// comes back to the state that it was in, apart from its counters and its readings of a clock. So
// this follows the program's registers and the top of its stack from poll to poll. Plain arithmetic
// for one thread.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>

namespace laggard::paths {

class LoopTrial {
 public:
  using State = std::array<uint64_t, 64>;

  enum class Verdict : uint8_t {
    kWaits,   // Nothing changes for good, or the loop reads a clock, or it only counts its polls.
    kCounts,  // It counts its rounds, and spends time in them on something that does not show.
    kWorks,   // It has new values in each round.
  };

  static constexpr uint32_t kRounds = 2048;

  void begin() { rounds_ = 0; }

  // Takes the state at a poll, and whether any time to speak of had passed since the one before.
  std::optional<Verdict> observe(const State& state, bool has_gap) {
    if (rounds_ == 0) start(state);
    for (uint64_t left = rounds_ > 0 ? moving_ : 0; left != 0; left &= left - 1) {
      const int place = std::countr_zero(left);
      if (!moves_on(words_[place], state[place])) moving_ &= ~(uint64_t{1} << place);
    }
    gaps_ += has_gap ? 1 : 0;
    if (++rounds_ < kRounds && moving_ != 0) return {};
    return verdict();
  }

  // Whether the caller must now let some microseconds pass. Only a clock then leaps.
  bool wants_delay() const { return rounds_ % kRoundsOfDelay == 0; }

 private:
  // A prime, so as not to keep step with the loop.
  static constexpr uint32_t kRoundsOfDelay = 31;
  // A word is compared with its values of a few early rounds. One alone may have been that of a
  // request which has since completed.
  static constexpr uint32_t kMarks = 4;
  static constexpr uint32_t kRoundsOfMark = 256;
  // A word may stand still in half of the rounds, and in so many more.
  static constexpr uint32_t kSpareStays = 16;

  struct Word {
    uint64_t value;
    uint64_t step;
    uint64_t marks[kMarks];
    uint16_t stays;
    uint16_t new_steps;  // The rounds in which it moved by another amount than before.
    uint16_t leaps;      // The delays in which it moved by clearly more than before and after.
    bool has_leapt;
  };

  void start(const State& state) {
    moving_ = UINT64_MAX;
    gaps_ = 0;
    for (size_t place = 0; place < state.size(); ++place) {
      const uint64_t value = state[place];
      words_[place] = {value, 0, {value, value, value, value}, 0, 0, 0, false};
    }
  }

  static bool is_clearly_more(uint64_t step, uint64_t other) {
    const uint64_t others_size = std::min(other, -other);
    return std::min(step, -step) > others_size + others_size / 8;
  }

  bool moves_on(Word& word, uint64_t value) const {
    const uint64_t step = value - word.value;
    if (step == 0) return ++word.stays <= kSpareStays + rounds_ / 2;
    for (const uint64_t mark : word.marks) {
      if (mark == value) return false;
    }
    if (rounds_ % kRoundsOfMark == 0 && rounds_ / kRoundsOfMark < kMarks)
      word.marks[rounds_ / kRoundsOfMark] = value;
    word.new_steps += step != word.step ? 1 : 0;
    word.leaps += word.has_leapt && is_clearly_more(word.step, step) ? 1 : 0;
    word.has_leapt = wants_delay() && is_clearly_more(step, word.step);
    word.value = value;
    word.step = step;
    return true;
  }

  // A random value leaps in a third of the delays at most.
  Verdict verdict() const {
    bool has_new_values = false;
    for (uint64_t left = moving_; left != 0; left &= left - 1) {
      const Word& word = words_[std::countr_zero(left)];
      if (word.leaps > kRounds / kRoundsOfDelay * 3 / 4) return Verdict::kWaits;
      has_new_values |= word.new_steps > kRounds / 4;
    }
    if (has_new_values) return Verdict::kWorks;
    return moving_ != 0 && gaps_ > kRounds / 2 ? Verdict::kCounts : Verdict::kWaits;
  }

  uint32_t rounds_ = 0;
  uint32_t gaps_ = 0;
  uint64_t moving_ = 0;  // A bit for each word that has neither stood still nor come back.
  Word words_[std::tuple_size_v<State>] = {};
};

}  // namespace laggard::paths
