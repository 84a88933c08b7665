#include "analysis/waits/model.h"

#include <algorithm>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

void add_work(const Meeting& meeting, std::span<const float> work, std::span<float> clocks) {
  for (const size_t phase : meeting.phases)
    std::transform(clocks.begin(), clocks.end(), &work[phase * clocks.size()], clocks.begin(),
                   std::plus{});
}

void wait_for(const Partners& partners, float pull, std::span<float> clocks) {
  thread_local std::vector<float> arrivals;
  arrivals.assign(clocks.begin(), clocks.end());
  partners.wait(arrivals, pull, clocks);
}

}  // namespace

bool WaitModel::has_barriers() const {
  if (met.empty()) return pull == 1;
  return std::ranges::all_of(indexes(met.size() / meetings.size()), [&](size_t plane) {
    return std::ranges::any_of(indexes(meetings.size()),
                               [&](size_t of) { return all_meet(plane, of); });
  });
}

double WaitModel::count_meetings(size_t planes, std::span<const uint32_t> ranks) const {
  if (met.empty()) return pull * static_cast<double>(planes);
  const std::vector<int> joins =
      mapped(partners, [&](const Partners& of) { return of.joins(ranks) ? 1 : 0; });
  return sum_over(planes, [&](size_t plane) {
    return std::ranges::any_of(std::span(met).subspan(plane * meetings.size(), meetings.size()),
                               [&](uint8_t of) { return joins[of] != 0; });
  });
}

float WaitModel::play(size_t plane, std::span<const float> work, std::span<float> clocks) const {
  for (size_t i = 0; i < meetings.size(); ++i) {
    add_work(meetings[i], work, clocks);
    if (!met.empty()) {
      wait_for(partners[met[plane * meetings.size() + i]], 0, clocks);
    } else if (pull > 0) {
      wait_for(partners[kNobody], pull, clocks);
    }
  }
  const float ns = largest(clocks);
  for (float& clock : clocks) clock -= ns;
  return ns;
}

// What follows a step's last barrier is waited for in the next step, which is much like this one.
float WaitModel::play_alone(size_t plane, std::span<const float> work, size_t ranks) const {
  size_t first = meetings.size();
  while (first > 0 && !all_meet(plane, first - 1)) --first;
  std::vector<float> clocks;  // Empty while all are level.
  float ns = 0;
  for (size_t turn = 0; turn < meetings.size(); ++turn) {
    const size_t i = (first + turn) % meetings.size();
    const Meeting& meeting = meetings[i];
    const bool is_barrier = first == 0 || all_meet(plane, i);
    if (clocks.empty() && meeting.phases.empty()) continue;
    if (clocks.empty() && is_barrier && meeting.phases.size() == 1) {
      ns += largest(work.subspan(meeting.phases[0] * ranks, ranks));
      continue;
    }
    clocks.resize(ranks);
    add_work(meeting, work, clocks);
    if (is_barrier) {
      ns += largest(clocks);
      clocks.clear();
    } else if (const uint8_t whom = met[plane * meetings.size() + i]; whom != kNobody) {
      wait_for(partners[whom], 0, clocks);
    }
  }
  return ns;
}

}  // namespace laggard::analysis
