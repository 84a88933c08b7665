// A set of a block's windows, or of anything else that has no more members than a block has
// windows: the lanes of an era, or the eras themselves. A plain value.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <vector>

#include "codec/lanes.h"
#include "model/limits.h"

namespace laggard::codec {

class WindowSet {
 public:
  // Stands for a member that there is not.
  static constexpr size_t kNone = kMaxBlockWindows;

  static WindowSet only(size_t window) {
    WindowSet set;
    set.add(window);
    return set;
  }
  static WindowSet below(size_t end) {
    WindowSet set;
    for (size_t word = 0; word * kWordBits < end; ++word) {
      const size_t left = end - word * kWordBits;
      set.words_[word] = left < kWordBits ? (uint64_t{1} << left) - 1 : ~uint64_t{0};
    }
    return set;
  }
  // Those whose flag is 1. The flags are read in whole eights.
  static WindowSet flagged(const uint8_t* flags, size_t count) {
    WindowSet set;
    for (size_t first = 0; first < count; first += kWordBits)
      set.words_[first / kWordBits] = bits_of(flags + first, std::min(kWordBits, count - first));
    return set;
  }

  bool empty() const { return (words_[0] | words_[1] | words_[2] | words_[3]) == 0; }
  bool has(size_t window) const { return (words_[window / kWordBits] >> window % kWordBits) & 1; }
  int count() const {
    int members = 0;
    for (const uint64_t word : words_) members += std::popcount(word);
    return members;
  }
  size_t first() const {
    for (size_t word = 0; word < kWords; ++word) {
      if (words_[word] != 0) return word * kWordBits + std::countr_zero(words_[word]);
    }
    return kNone;
  }
  // One past the last member, or zero.
  size_t end() const {
    for (size_t word = kWords; word-- > 0;) {
      if (words_[word] != 0) return word * kWordBits + std::bit_width(words_[word]);
    }
    return 0;
  }
  // Calls visit(window) for each member, in order.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (size_t word = 0; word < kWords; ++word) {
      for (uint64_t rest = words_[word]; rest != 0; rest &= rest - 1)
        visit(word * kWordBits + std::countr_zero(rest));
    }
  }
  std::vector<size_t> list() const {
    std::vector<size_t> windows;
    for_each([&](size_t window) { windows.push_back(window); });
    return windows;
  }

  void add(size_t window, bool wanted = true) {
    words_[window / kWordBits] |= uint64_t{wanted} << window % kWordBits;
  }
  // Removes it too.
  size_t take_first() {
    const size_t window = first();
    if (window != kNone) words_[window / kWordBits] &= words_[window / kWordBits] - 1;
    return window;
  }

  WindowSet operator|(const WindowSet& other) const { return with(other, std::bit_or{}); }
  WindowSet operator&(const WindowSet& other) const { return with(other, std::bit_and{}); }
  WindowSet without(const WindowSet& other) const {
    return with(other, [](uint64_t own, uint64_t others) { return own & ~others; });
  }
  bool operator==(const WindowSet&) const = default;

 private:
  static constexpr size_t kWordBits = 64;
  static constexpr size_t kWords = 4;
  static_assert(kWords * kWordBits == kMaxBlockWindows);

  template <typename Join>
  WindowSet with(WindowSet other, Join join) const {
    for (size_t word = 0; word < kWords; ++word)
      other.words_[word] = join(words_[word], other.words_[word]);
    return other;
  }

  std::array<uint64_t, kWords> words_{};
};

}  // namespace laggard::codec
