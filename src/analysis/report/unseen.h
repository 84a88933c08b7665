// What a trace cannot see. A run gets no all-clear while any of it could hide a loss, and the
// report says what would show it. Pure functions.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "analysis/report/report.h"

namespace laggard::analysis {

struct Unseen {
  std::string_view name;  // For JSON.
  std::string text;       // What was seen, and what would decide it.
  // Whether processes whose recorded work is even may differ all the same.
  bool hides_work = true;
};

std::vector<Unseen> find_unseen(const Report& report);

// Whether ranks went on for a notable time that is in no figure.
bool leaves_time_out(const Report& report);

inline bool sees_all_work(const Report& report) {
  return std::ranges::none_of(find_unseen(report), &Unseen::hides_work);
}

}  // namespace laggard::analysis
