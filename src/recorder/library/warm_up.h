// After a long region, the code and data that publish a piece have left the processor's caches, and
// fetching them line by line would take most of the time that a call is allowed. So that code lies
// together, and all is asked for at once. Any thread.
#pragma once

#include <cstddef>
#include <cstdint>

#define LAGGARD_PUBLISHES [[gnu::section("laggard_publishing")]]

// The linker defines these two.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("hidden")]] const char __start_laggard_publishing[];
extern "C" [[gnu::visibility("hidden")]] const char __stop_laggard_publishing[];
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace laggard {

[[gnu::always_inline]] inline void warm_up(const void* begin, size_t bytes) {
  constexpr size_t kLineBytes = 64;
  for (size_t at = 0; at < bytes; at += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(begin) + at);
  }
}

// A plain loop would become a call of memset or memcpy, whose cold code takes a microsecond each.
template <typename Word>
[[gnu::always_inline]] inline void store_in_loop(Word& place, Word value) {
  static_cast<volatile Word&>(place) = value;
}

[[gnu::always_inline]] inline void warm_up_publishing_code() {
  warm_up(__start_laggard_publishing, __stop_laggard_publishing - __start_laggard_publishing);
}

}  // namespace laggard
