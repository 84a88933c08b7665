// Lists of the memory that a call needs, for the reason in warm_up.h. A call that came upon these
// pages one after another would wait for each, but the processor finds several at once. Set-up
// fills the lists in, and any thread may fetch.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "recorder/library/warm_up.h"

namespace laggard {

class Places {
 public:
  // What has no room is left out, which costs only time.
  void add(uintptr_t begin, size_t bytes) {
    const uintptr_t end = begin + bytes;
    for (uintptr_t at = begin / kLineBytes * kLineBytes; at < end && used_ < spans_.size();) {
      const uintptr_t until = std::min(end, (at / kPageBytes + 1) * kPageBytes);
      spans_[used_++] = at + (until - 1 - at) / kLineBytes;
      at = until;
    }
  }
  void add(const void* begin, size_t bytes = 1) { add(reinterpret_cast<uintptr_t>(begin), bytes); }
  void add(const char* begin, const char* end) { add(begin, end - begin); }
  template <typename Function>
  void add_function(Function* function) {
    add(reinterpret_cast<const void*>(function), kFirstBytesOfFunction);
  }

  // The first line in each page, and then all others.
  [[gnu::always_inline]] void fetch_pages() const {
    for (const uintptr_t span : std::span(spans_.data(), used_)) fetch(span);
  }
  [[gnu::always_inline]] void fetch_lines() const {
    for (const uintptr_t span : std::span(spans_.data(), used_)) {
      const uintptr_t last = span + span % kLineBytes * kLineBytes;
#pragma GCC unroll 4
      for (uintptr_t line = span + kLineBytes; line <= last; line += kLineBytes) fetch(line);
    }
  }

 private:
  [[gnu::always_inline]] static void fetch(uintptr_t address) {
    warm_up(reinterpret_cast<const void*>(address), 1);  // NOLINT(performance-no-int-to-ptr)
  }

  size_t used_ = 0;
  // Each has the address of a line, plus the number of those that follow it in its page.
  std::array<uintptr_t, 23> spans_{};
};

struct alignas(kLineBytes) CallsPlaces {
  Places timing;      // For every call of a tool's.
  Places publishing;  // For one that ends a tick or a step.
  Places naming;      // For one that adds a region.
};

}  // namespace laggard
