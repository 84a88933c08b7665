#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "cli/command.h"
#include "cli/window_printer.h"
#include "model/text.h"
#include "query/describe.h"

namespace laggard::cli {
namespace {

constexpr const char* kColumns = "{:<13} {:>12} {:>9}  {:<5} {:>10}  {:<19}  {}\n";

std::string line_for_people(const query::Trace& trace, const query::Window& window) {
  const auto when = trace.when(window.steps);
  const std::string begin = begin_text(trace, window.steps);
  const std::string length = when ? duration_text(when->count) : "-";
  if (!window.saved()) {
    return fmt::format(kColumns, to_text(window.steps), begin, length, "-", "-", "-",
                       gap_text(*window.gap));
  }
  const ErrorBounds& bounds = trace.block(window.block).shape.bounds;
  std::string state =
      fmt::format("saved, within {:g}% of the window's maximum", bounds.window_ppm / 1e4);
  if (bounds.region_ppm) state += fmt::format(", {:g}% of the region's", *bounds.region_ppm / 1e4);
  if (const auto kept = std::ranges::count(bounds.own_ppm, trace.header().region_error_ppm())) {
    state += fmt::format("; {} of {} regions keep {:g}%", kept, bounds.own_ppm.size(),
                         trace.header().region_error_ppm() / 1e4);
  }
  if (window.steps.count > 1) {
    state +=
        query::has_work_steps(trace, window)
            ? fmt::format(
                  "; a step's work is within {:g}% of its maximum, and its waits are estimates",
                  trace.block(window.block).shape.step_bounds().window_ppm / 1e4)
            : "; single steps are estimates";
  }
  if (!query::has_step_lists(trace, window)) state += "; no lists for single steps";
  if (trace.block(window.block).folds()) state += "; the smallest regions are summed";
  const auto times = trace.times(window);
  return fmt::format(kColumns, to_text(window.steps), begin, length,
                     query::cut_name(trace.block(window.block).cut()), times.front().label,
                     when ? local_time(times.back().end_unix_ms) : "-", state);
}

int run(WindowPrinter& printer) {
  const auto lines_of = [&](const Batch& batch) {
    std::string text;
    for (const query::Window& window : batch.windows) {
      text += printer.json() ? query::describe_window(batch.trace, window).dump() + '\n'
                             : line_for_people(batch.trace, window);
    }
    return text;
  };
  printer.print(
      fmt::format(kColumns, "Steps", "Elapsed", "Length", "Cut", "Label", "Ended", "State"),
      lines_of);
  return 0;
}

void define(CLI::App& app, WindowPrinter& printer) {
  printer.add_to(app);
  app.footer(
      "Examples:\n"
      "  laggard windows run.lag --steps 100-199\n"
      "  laggard windows ocean --cluster cluster.json --follow --json");
}

const Command kWindows(Topic::kRead, "windows", "List the saved windows and the gaps, in order",
                       define, run);

}  // namespace
}  // namespace laggard::cli
