// The adaptive chances that the range coder is given. Stored bytes depend on every number here. One
// model belongs to one thread.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace laggard {

// The chance that the next bit is zero, in 65,536ths. It learns quickly at first, then settles.
class BitModel {
 public:
  uint32_t chance() const { return chance_; }

  void update(bool bit) {
    const int shift = kShifts[seen_];
    seen_ += seen_ < sizeof(kShifts) - 1;
    const int target = bit ? kMargin : 65'535 - kMargin + (1 << shift);
    chance_ += (target - chance_) >> shift;
  }

 private:
  static constexpr int kMargin = 64;  // Keeps both outcomes possible.
  static constexpr uint8_t kShifts[] = {1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4, 4,
                                        5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5,
                                        5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 6};
  uint16_t chance_ = 32'768;
  uint16_t seen_ = 0;
};

// The same for bits that are nearly always alike, on which BitModel would waste several percent:
// the share of zeros so far, and later among the last few hundred.
class Flag {
 public:
  uint32_t chance() const { return std::clamp<uint32_t>(clear_ >> 8, kMargin, 65'536 - kMargin); }

  void update(bool set) {
    const int64_t target = set ? 0 : 1 << 24;
    clear_ += static_cast<int32_t>((target - clear_) * kRates[seen_] >> 16);
    seen_ += seen_ < kRates.size() - 1;
  }

 private:
  static constexpr uint32_t kMargin = 32;  // Keeps both outcomes possible.
  static constexpr auto kRates = [] {
    std::array<uint16_t, 255> rates{};
    for (size_t seen = 0; seen < rates.size(); ++seen) rates[seen] = 65'536 / (seen + 2);
    return rates;
  }();
  int32_t clear_ = 1 << 23;
  uint32_t seen_ = 0;
};

}  // namespace laggard
