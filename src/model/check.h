// Run-time assertions of the protocols' invariants. A role that breaks one must not go on to save
// or answer anything, so it aborts, and is restarted like any that crashes. Never for bad input,
// and never inside the application.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace laggard {

[[noreturn]] inline void fail_check(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "laggard: internal error at %s:%d: expected %s\n", file, line, condition);
  std::abort();
}

}  // namespace laggard

#define LAGGARD_CHECK(condition) \
  ((condition) ? void() : ::laggard::fail_check(#condition, __FILE__, __LINE__))
