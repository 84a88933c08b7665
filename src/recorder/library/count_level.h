// The counts that a process has set. Each stays at its level, and counts again in every step. They
// lie in the ring's file, all zero at first. One thread at a time.
#pragma once

#include <cstdint>

#include "model/limits.h"

namespace laggard {

class CountLevel {
 public:
  void set(uint16_t count, int64_t level) {
    word_ = static_cast<uint64_t>(level) | uint64_t{count} << kCountShift;
    inverse_ = ~word_;
  }
  // A stray write would otherwise put a wrong number into every later step.
  bool is_intact() const { return inverse_ == ~word_; }
  uint16_t count() const { return static_cast<uint16_t>(word_ >> kCountShift); }
  int64_t level() const { return static_cast<int64_t>(word_) & kMaxStepNs; }

 private:
  static constexpr int kCountShift = 48;

  uint64_t word_ = 0;
  uint64_t inverse_ = 0;
};

}  // namespace laggard
