#include "analysis/series/parts.h"

#include "analysis/causes/finding.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// Each side of a cut has this share of its time in regions of its own.
constexpr double kLeastPurity = 0.85;

// Adds the time in which a moment's work regions set the pace. The last place is for idling.
void add_mix(const query::Trace& trace, const Series& series, size_t moment, double sign,
             std::span<double> mix) {
  const Moment& own = series.moments[moment];
  if (stands_still(own.work, own.recorded_ns, own.by_clock)) mix.back() += sign * own.recorded_ns;
  for (size_t column = 0; column + 1 < mix.size(); ++column)
    mix[column] += is_wait(trace, column) ? 0 : sign * series.load_of(moment, column).max_ns;
}

double purity(std::span<const double> own, std::span<const double> other) {
  return sum_over(own.size(), [&](size_t i) { return own[i] * own[i] / (own[i] + other[i] + 1); }) /
         (sum(own) + 1);
}

void cut(const query::Trace& trace, const Series& series, Range<size_t> whole,
         std::vector<Range<size_t>>& parts) {
  std::vector<double> before(series.regions.size() + 1);
  std::vector<double> after = before;
  double before_ns = 0;
  double after_ns = 0;
  for (size_t i = whole.first; i < whole.end(); ++i) {
    add_mix(trace, series, i, 1, after);
    after_ns += series.moments[i].wall_ns;
  }
  size_t best = 0;
  double most = 0;
  for (size_t i = whole.first; i + 1 < whole.end(); ++i) {
    add_mix(trace, series, i, 1, before);
    add_mix(trace, series, i, -1, after);
    before_ns += series.moments[i].wall_ns;
    after_ns -= series.moments[i].wall_ns;
    // Many quick steps of a set-up would pass for the usual ones.
    if (std::min(before_ns, after_ns) < kLeastSaving * series.wall_ns &&
        std::min(i + 1 - whole.first, whole.end() - i - 1) < kLeastSaving * series.moments.size())
      continue;
    const auto [less, more] = std::minmax({purity(before, after), purity(after, before)});
    if (less >= kLeastPurity && less * more > most)
      std::tie(most, best) = std::pair(less * more, i + 1);
  }
  if (best == 0) return parts.push_back(whole);
  cut(trace, series, {whole.first, best - whole.first}, parts);
  cut(trace, series, {best, whole.end() - best}, parts);
}

}  // namespace

bool stands_still(const Load& work, double recorded_ns, bool in_ticks) {
  return work.max_ns <= (in_ticks ? kLeastSaving * recorded_ns : 0);
}

std::vector<Range<size_t>> find_parts(const query::Trace& trace, const Series& series) {
  std::vector<Range<size_t>> parts;
  if (!series.moments.empty()) cut(trace, series, {0, series.moments.size()}, parts);
  return parts;
}

}  // namespace laggard::analysis
