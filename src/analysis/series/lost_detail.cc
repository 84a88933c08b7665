#include "analysis/series/lost_detail.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "analysis/wording/figures.h"
#include "format/budget.h"

namespace laggard::analysis {
namespace {

// The sizes at full detail are partly estimates, and no two runs are alike.
constexpr double kMargin = 1.05;

uint64_t round_up_to_two_digits(double bytes) {
  const double unit = std::pow(10, std::max(std::floor(std::log10(bytes)) - 1, 0.0));
  return static_cast<uint64_t>(std::min(std::ceil(bytes / unit) * unit, 1e19));
}

// The least budget whose pace is ahead of the full-detail size at every block, and at the end.
uint64_t needed_budget(const query::Trace& trace, uint64_t budget_gap_steps) {
  if (trace.block_count() == 0) return 0;
  format::Header plan = trace.header();
  plan.set_budget_bytes(uint64_t{1} << 50);
  const int64_t start_ms = trace.block(0).times.front().end_unix_ms;
  double most = 0;
  const auto keep_up = [&](double bytes, uint64_t steps, int64_t end_ms) {
    const uint64_t paced =
        std::max<uint64_t>(format::paced_bytes(plan, steps, end_ms - start_ms), 1);
    most = std::max(most, bytes * plan.budget_bytes() / paced);
  };

  double bytes = 0;
  double saved_steps = 0;
  for (size_t index = 0; index < trace.block_count(); ++index) {
    const query::Block& block = trace.block(index);
    bytes += std::max(block.full_detail_bytes, block.stored_bytes);
    saved_steps += block.times.size();
    keep_up(bytes, block.steps().end(), block.times.back().end_unix_ms);
  }
  const int64_t end_ms = trace.block(trace.block_count() - 1).times.back().end_unix_ms;
  keep_up(bytes * (1 + budget_gap_steps / saved_steps), trace.steps(), end_ms);
  return round_up_to_two_digits(std::max<double>(most, trace.header().budget_bytes()) * kMargin);
}

}  // namespace

LostDetail find_lost_detail(const query::Trace& trace) {
  LostDetail found = {.steps = query::count_steps(trace)};
  for (const query::Window& window : trace.windows()) {
    if (window.saved()) {
      found.widest_window = std::max(found.widest_window, window.steps.count);
    } else if (window.gap->cause == format::Gap::BUDGET) {
      found.budget_gap_steps += window.steps.count;
    }
  }
  if (found.any() || trace.exhausted())
    found.needed_budget_bytes = needed_budget(trace, found.budget_gap_steps);
  return found;
}

std::string describe_lost_detail(const query::Trace& trace) {
  const LostDetail found = find_lost_detail(trace);
  std::vector<std::string> parts;
  const auto add = [&](uint64_t steps, std::string_view what) {
    if (steps > 0) parts.push_back(fmt::format("{} {}", count_text(steps, "step"), what));
  };
  add(found.steps.loosened, "kept noisy regions less precisely");
  add(found.steps.widened,
      fmt::format("were summed into windows of up to {}", found.widest_window));
  add(found.steps.unlisted, "lost their own ten-slowest lists");
  add(found.budget_gap_steps, "could not be saved at all");
  if (trace.exhausted() && !trace.ended()) parts.emplace_back("no more steps will be saved");
  if (parts.empty()) return "";

  std::string text = fmt::format("To stay within the budget of {}, {}.",
                                 size_text(trace.header().budget_bytes()), fmt::join(parts, "; "));
  if (found.needed_budget_bytes != 0) {
    text += fmt::format(" A budget of about {} (--budget {}) would have kept full detail.",
                        size_text(found.needed_budget_bytes), found.needed_budget_bytes);
  }
  if (trace.ended() && trace.header().expected_steps() != trace.steps() && trace.steps() > 0) {
    text += fmt::format(
        " The budget was not paced for this run's length: --expected-steps {} would do that.",
        trace.steps());
  }
  return text;
}

}  // namespace laggard::analysis
