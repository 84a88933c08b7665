#include "analysis/sample/coupling.h"

#include "analysis/patterns/statistics.h"
#include "analysis/sample/sample.h"
#include "model/check.h"

namespace laggard::analysis {

Coupling::Coupling(size_t rows, size_t ranks,
                   const std::function<void(size_t, std::span<float>)>& write)
    : rows_(rows), ranks_(ranks), leads_(std::make_unique<float[]>((rows + 1) * ranks)) {
  std::vector<double> means(rows);
  for_each_plane(rows, [&](size_t row) {
    const std::span line(&leads_[(row + 1) * ranks], ranks);
    write(row, line);
    means[row] = mean(line);
    for (float& ns : line) ns -= static_cast<float>(means[row]);
  });
  for (size_t i = ranks; i < (rows + 1) * ranks; ++i) leads_[i] += leads_[i - ranks];
  mean_ns_ = sum(means);
}

// The mean over every place at which the meetings could fall.
double Coupling::time_at(size_t horizon) const {
  const bool never_meet = horizon >= rows_;
  std::vector<double> lost(never_meet ? 1 : rows_ + horizon - 1);
  for_each_plane(lost.size(), [&](size_t i) {
    const size_t end = never_meet ? rows_ : i + 1;
    const float* to = &leads_[std::min(end, rows_) * ranks_];
    const float* from = &leads_[(end - std::min(end, horizon)) * ranks_];
    std::vector<float> gained(ranks_);
    std::transform(to, to + ranks_, from, gained.begin(), std::minus{});
    lost[i] = largest(gained);
  });
  return mean_ns_ + sum(lost) / (never_meet ? 1 : horizon);
}

double Coupling::time_ns(double horizon) const {
  LAGGARD_CHECK(horizon >= 1);
  const auto whole = static_cast<size_t>(horizon);
  return whole == horizon ? time_at(whole)
                          : std::lerp(time_at(whole), time_at(whole + 1), horizon - whole);
}

double Coupling::horizon_for(double ns) const {
  if (time_at(1) <= ns) return 1;
  if (time_at(rows_) >= ns) return rows_;
  size_t tight = 1;
  size_t loose = rows_;
  while (tight + 1 < loose) {
    const size_t between = (tight + loose) / 2;
    (time_at(between) > ns ? tight : loose) = between;
  }
  const double tight_ns = time_at(tight);
  return tight + (tight_ns - ns) / (tight_ns - time_at(loose));
}

}  // namespace laggard::analysis
