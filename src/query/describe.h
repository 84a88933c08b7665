// A trace's facts as JSON, the same for the command line and for Python. Pure functions.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <string>
#include <string_view>

#include "query/trace.h"

namespace laggard::query {

// How many steps were kept in which way. Widened, loosened and unlisted steps are saved ones.
struct StepCounts {
  uint64_t saved = 0;
  uint64_t gap = 0;
  uint64_t ticks = 0;  // Saved ones that the clock cut.
  uint64_t widened = 0;
  uint64_t loosened = 0;   // With a looser bound for each region than was asked for.
  uint64_t estimated = 0;  // Inside widened windows, and even their work is an estimate.
  uint64_t unlisted = 0;   // Inside widened windows, without lists of their own.
};

StepCounts count_steps(const Trace& trace);
// Whether it has a looser bound for each region than was asked for.
bool is_loosened(const Trace& trace, const Block& block);
// The share of each region's maximum that bounds its error in every saved window, in millionths.
// Zero if some have only the window's bound.
uint32_t held_region_ppm(const Trace& trace);
// Whether each step of a saved window has its own ten-slowest lists.
bool has_step_lists(const Trace& trace, const Window& window);
// Whether each of its steps has its own values of work, within the bounds.
bool has_work_steps(const Trace& trace, const Window& window);
std::string_view kind_name(const Region& region);
std::string_view cut_name(Cut cut);
// Which kind of window the trace has, as a phrase: "the application's steps", "ticks of 100 ms", or
// each in turn with its steps.
std::string cuts_text(const Trace& trace);

// Empty if the trace has none.
format::Description description_of(const Trace& trace);

nlohmann::ordered_json describe_trace(const Trace& trace);
nlohmann::ordered_json describe_window(const Trace& trace, const Window& window);

// A name with any bytes as a JSON string, quotes included.
std::string json_string(std::string_view name);

// A clause on what its clocks leave in doubt. Empty if they agreed.
std::string clocks_text(const Trace& trace);

}  // namespace laggard::query
