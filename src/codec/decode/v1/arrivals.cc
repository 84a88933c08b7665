#include "codec/decode/v1/arrivals.h"

namespace laggard::codec {

namespace {

constexpr int kMaxArrivalStep = 255;
// A rank that waits is more likely to be refined upward, but never surely.
constexpr float kMostLeanOfWaiting = 0.6F;

}  // namespace

void ArrivalReader::read(const Phase& phase) {
  if (phase.waits_for_all(pass_.ranks())) return;
  const float unit_ns = pass_.tile.frame.region(phase.wait).unit_ns;
  const auto read_step = [&] {
    return unit_ns / 16 * pass_.channel.number(step_, 0, kMaxArrivalStep);
  };
  const float era_step_ns = read_step();
  const float window_step_ns = read_step();
  window_coder_.loosen();
  Symbols arrivals;
  for (const WindowSet& era : pass_.factors.eras()) {
    size_t window = era.first();
    const Describe hints_for = [&](Hints& hints) { describe(phase, window, hints); };
    history_.clear(pass_.ranks());
    if (era.count() != 1) {
      arrivals.clear();
      era_coder_.code(pass_.ranks(), arrivals, hints_for);
      apply(arrivals, era_step_ns, era);
    }
    for (WindowSet rest = era; !rest.empty() && window_step_ns > 0;) {
      window = rest.take_first();
      arrivals.clear();
      window_coder_.code(pass_.ranks(), arrivals, hints_for);
      apply(arrivals, window_step_ns, WindowSet::only(window));
      history_.note(arrivals);
    }
  }
}

// Refinements go to the ranks that others probably wait for.
void ArrivalReader::describe(const Phase& phase, size_t window, Hints& hints) const {
  const ConstLine clock = pass_.planes.clocks[window];
  const ConstLine corrected = pass_.planes.corrected[window];
  const float slope = 2 / pass_.tile.frame.region(phase.wait).unit_ns;
  const Line wait = hints.add();
  const Line followers = hints.add();
  predict_wait(clock, phase, 0, wait);
  std::ranges::fill(followers, 0);
  for_neighbours(phase, clock.size(), [=](size_t rank, size_t other) {
    followers[rank] +=
        0.25F * between(1 + slope * (clock[rank] - clock[other] - wait[other]), 0, 1);
  });
  fill(wait, [=](size_t i) { return between(wait[i] * slope, 0, 1); });
  const float mean_ns = sum(clock) / clock.size();
  hints.add([=](size_t i) { return std::sqrt(followers[i]); });
  hints.add([=](size_t i) { return between((clock[i] - mean_ns) * slope * 0.25F, -2, 2); });
  hints.add(history_.activity());
  hints.add([=](size_t i) { return lesser(corrected[i], 1); });
  hints.lean([=, leaning = history_.leaning()](size_t i) {
    return leaning(i) + lesser(wait[i], kMostLeanOfWaiting);
  });
  hints.echoes = phase.distances;
}

void ArrivalReader::apply(const Symbols& arrivals, float step_ns, WindowSet windows) const {
  windows.for_each([&](size_t window) {
    const Line clock = pass_.planes.clocks[window];
    for (const auto [at, steps] : arrivals) clock[at] += steps * step_ns;
  });
}

}  // namespace laggard::codec
