// After a long region, the code and data that publish a piece have left the processor's caches, and
// fetching them line by line would take most of the time that a call is allowed. So that code lies
// together, and all is asked for at once. Any thread.
#pragma once

#include <cstddef>
#include <cstdint>

#define LAGGARD_PUBLISHES [[gnu::section("laggard_publishing")]]
// The calls that most often lead there lie just beside it.
#define LAGGARD_RECORDS [[gnu::section("laggard_recording")]]
// Likewise for the code that names a region.
#define LAGGARD_NAMES [[gnu::section("laggard_naming")]]

// The linker defines these.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("hidden")]] const char __start_laggard_publishing[];
extern "C" [[gnu::visibility("hidden")]] const char __stop_laggard_publishing[];
extern "C" [[gnu::visibility("hidden")]] const char __start_laggard_recording[];
extern "C" [[gnu::visibility("hidden")]] const char __stop_laggard_recording[];
extern "C" [[gnu::visibility("hidden")]] const char __start_laggard_naming[];
extern "C" [[gnu::visibility("hidden")]] const char __stop_laggard_naming[];
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace laggard {

// In fewer ticks of either clock, the program's work cannot empty the caches.
inline constexpr int64_t kCoolingTicks = 1'000'000;
inline constexpr size_t kLineBytes = 64;
inline constexpr size_t kPageBytes = 4096;
inline constexpr size_t kFirstBytesOfFunction = 128;

[[gnu::always_inline]] inline void warm_up(const void* begin, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(begin) + at);
  }
}

// Finding a cold page takes as long as three of its lines, but several are found at once.
[[gnu::always_inline]] inline void warm_up_pages(const void* begin, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kPageBytes)
    warm_up(static_cast<const char*>(begin) + at, 1);
  warm_up(static_cast<const char*>(begin) + bytes - 1, 1);
}

template <typename Function>
[[gnu::always_inline]] inline void warm_up_function(Function* function) {
  warm_up(reinterpret_cast<const void*>(function), kFirstBytesOfFunction);
}

class Places;
// Adds the constants of checksum_of.
void list_checksum(Places& places);

// A plain loop would become a call of memset or memcpy, whose cold code takes a microsecond each.
template <typename Word>
[[gnu::always_inline]] inline void store_in_loop(Word& place, Word value) {
  static_cast<volatile Word&>(place) = value;
}

}  // namespace laggard
