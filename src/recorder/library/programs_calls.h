// A program that holds the static recorder may load a plug-in that links the shared one. That then
// passes the calls of laggard.h on to the program's copy. Any thread.
#pragma once

#include "laggard/laggard.h"

// clang-format off
#define LAGGARD_PROCESS_CALLS(X)                                                            \
  X(init_with) X(set) X(rank) X(size) X(region) X(begin) X(end) X(begin_lasting)    \
  X(outside) X(add) X(count) X(count_set) X(count_add) X(neighbours) X(label) X(step)    \
  X(step_within) X(finish)
// clang-format on

namespace laggard {

// Each is null unless this is the shared library, in such a program.
struct ProgramsCalls {
// NOLINTNEXTLINE(bugprone-macro-parentheses)
#define LAGGARD_MEMBER(name) decltype(&laggard_##name) name = nullptr;
  LAGGARD_PROCESS_CALLS(LAGGARD_MEMBER)
#undef LAGGARD_MEMBER
};
extern constinit ProgramsCalls programs_calls;

}  // namespace laggard
