// Assertions about rows that are not saved yet. Whoever holds those must not abort, since its
// successor would do the same and they would never be saved. So a breach is logged and counted, and
// the caller keeps the rows. Never inside the application. Any thread.
#pragma once

#include <atomic>
#include <cstdint>
#include <cstdio>

namespace laggard {

// In this process. The simulation fails any run that has one.
inline std::atomic<uint64_t> broken_invariants = 0;

inline bool note_broken_invariant(const char* condition, const char* file, int line) {
  constexpr uint64_t kMostLines = 20;  // One fault may break it for every rank, on every beat.
  if (broken_invariants++ < kMostLines)
    std::fprintf(stderr, "laggard: internal error at %s:%d: expected %s\n", file, line, condition);
  return false;
}

}  // namespace laggard

// Its value is that of the condition.
#define LAGGARD_EXPECT(condition) \
  ((condition) ? true : ::laggard::note_broken_invariant(#condition, __FILE__, __LINE__))
