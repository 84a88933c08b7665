#include "import/csv_ticks.h"

#include <algorithm>
#include <cmath>

#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

// More would take days to play.
constexpr double kMostSteps = 1e9;

void check_has_one_cut(const std::map<int64_t, CsvWindow>& windows) {
  const CsvWindow* before = nullptr;
  for (const auto& [label, window] : windows) {
    if (window.gap) continue;
    if (before != nullptr && before->is_of_ticks != window.is_of_ticks) {
      throw Error(
          "the file changes between the program's steps and ticks of the clock at step {0}, and a "
          "replay cannot compare the two; export the parts before and from step {0} with --steps",
          label);
    }
    before = &window;
  }
}

// A run's first and last tick may be cut short, and so count only in want of others.
double shortest_tick_ns(const std::map<int64_t, CsvWindow>& windows) {
  std::vector<double> lengths;
  for (const auto& [label, window] : windows) {
    if (window.is_of_ticks && window.wall_ns > 0)
      lengths.push_back(window.wall_ns / static_cast<double>(window.steps));
  }
  if (lengths.empty()) return 0;
  if (lengths.size() < 3) return std::ranges::max(lengths);
  return *std::min_element(lengths.begin() + 1, lengths.end() - 1);
}

}  // namespace

void even_out_ticks(CsvTable& table, const ReplayOptions& options) {
  check_has_one_cut(table.windows);
  const double tick_ns = shortest_tick_ns(table.windows);
  if (tick_ns == 0) return;

  struct Move {
    int64_t label;
    double growth;
  };
  std::map<int64_t, Move> moves;
  std::map<int64_t, CsvWindow> even;
  double added_steps = 0;
  for (const auto& [label, window] : table.windows) {
    const auto had = static_cast<double>(window.steps);
    const double steps = std::max(had, std::round(window.wall_ns / tick_ns));
    const int64_t first = label + static_cast<int64_t>(added_steps);
    if (added_steps += steps - had; added_steps > kMostSteps)
      throw Error("the ticks differ too much in length to be replayed; export a part with --steps");
    moves[label] = {first, steps / had};
    even[first] = {static_cast<uint64_t>(steps), window.gap};
  }
  if (added_steps == 0) return;

  table.windows = std::move(even);
  for (CsvTiming& timing : table.timings) timing.label = moves.at(timing.label).label;
  for (auto& [rank, label] : table.finishing_labels) {
    const auto& [old_label, move] = *std::prev(moves.upper_bound(label));
    label = move.label + std::llround(move.growth * static_cast<double>(label - old_label));
  }
  options.tell(fmt::format("the ticks differ in length, so each is cut into steps of {}",
                           duration_text(tick_ns)));
}

}  // namespace laggard::importer
