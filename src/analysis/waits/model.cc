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

}  // namespace

std::optional<Pipeline> WaitModel::pipeline() const {
  for (const Meeting& meeting : meetings) {
    if (meeting.pipeline) return meeting.pipeline;
  }
  return std::nullopt;
}

WaitModel WaitModel::pulled(float share) const {
  const auto is_of_all = [](const Meeting& of) { return !of.among && !of.pipeline; };
  return std::ranges::all_of(meetings, is_of_all) ? WaitModel{.meetings = meetings, .pull = share}
                                                  : *this;
}

void Meeting::stay(size_t plane, std::span<float> clocks) const {
  if (stays_ns.empty()) return;
  std::transform(clocks.begin(), clocks.end(), &stays_ns[plane / planes_of_span * clocks.size()],
                 clocks.begin(), std::plus{});
}

void WaitModel::meet(size_t plane, size_t place, std::span<const float> work,
                     std::span<float> clocks, std::span<float> waits) const {
  const Meeting& meeting = meetings[place];
  thread_local std::vector<float> line;
  if (meeting.pipeline) {
    line.assign(clocks.size(), 0);
    add_work(meeting, work, line);
    return meeting.pipeline->pass(line, clocks);
  }
  add_work(meeting, work, clocks);
  std::copy_n(clocks.begin(), waits.size(), waits.begin());
  const float share = met.empty() ? pull : 0;
  const std::span<float> own = all_meet(plane, place) ? clocks : meeting.own(clocks);
  if (whom(plane, place) != kNobody || share > 0) {
    line.assign(own.begin(), own.end());
    partners[whom(plane, place)].wait(line, share, own);
  }
  meeting.stay(plane, clocks);
  const bool is_of_group = own.size() < clocks.size() && whom(plane, place) != kNobody;
  for (float& ns : own.first(is_of_group ? own.size() : 0)) ns += meeting.transfer_ns;
  std::ranges::transform(clocks, waits, waits.begin(), std::minus{});
  if (!is_of_group) return;
  // Played times leave out the mean rank's transfers.
  const float mean_ns = meeting.transfer_ns * own.size() / clocks.size();
  for (float& ns : clocks) ns -= mean_ns;
}

bool WaitModel::has_barriers() const {
  const size_t planes = std::max<size_t>(met.size() / meetings.size(), 1);
  return std::ranges::all_of(indexes(planes), [&](size_t plane) {
    return std::ranges::any_of(indexes(meetings.size()),
                               [&](size_t of) { return all_meet(plane, of); });
  });
}

double WaitModel::count_meetings(size_t planes, std::span<const uint32_t> ranks) const {
  if (met.empty()) return pull * static_cast<double>(planes);
  const auto joins = mapped(meetings, [&](const Meeting& meeting) {
    const RankRange among = meeting.among.value_or(RankRange{0, UINT32_MAX});
    const auto own = mapped(ranks, [&](uint32_t of) { return of - among.first; });
    return mapped(partners, [&](const Partners& of) {
      return among.contains(ranks.front()) && among.contains(ranks.back()) &&
                     (of.ranks == 0 || own.back() < of.ranks) && of.joins(own)
                 ? 1
                 : 0;
    });
  });
  return sum_over(planes, [&](size_t plane) {
    return std::ranges::any_of(indexes(meetings.size()), [&](size_t of) {
      return all_meet(plane, of) || joins[of][whom(plane, of)] != 0;
    });
  });
}

float WaitModel::play(size_t plane, std::span<const float> work, std::span<float> clocks) const {
  for (size_t i = 0; i < meetings.size(); ++i) meet(plane, i, work, clocks);
  const float ns = largest(clocks);
  for (float& clock : clocks) clock -= ns;
  return ns;
}

// What follows a step's last barrier is waited for in the next step, which is much like this one.
float WaitModel::play_alone(size_t plane, std::span<const float> work, size_t ranks) const {
  size_t first = meetings.size();
  while (first > 0 && !all_meet(plane, first - 1)) --first;
  std::vector<float> clocks;  // Empty while all are level.
  const auto leave = [&](const Meeting& barrier) {
    clocks.assign(barrier.stays_ns.empty() ? 0 : ranks, 0);
    barrier.stay(plane, clocks);
  };
  leave(meetings[(first + meetings.size() - 1) % meetings.size()]);
  float ns = 0;
  for (size_t turn = 0; turn < meetings.size(); ++turn) {
    const size_t i = (first + turn) % meetings.size();
    const Meeting& meeting = meetings[i];
    const bool is_barrier = first == 0 || all_meet(plane, i);
    if (clocks.empty() && meeting.phases.size() <= (is_barrier ? 1 : 0)) {
      for (const size_t phase : meeting.phases) ns += largest(work.subspan(phase * ranks, ranks));
      leave(meeting);
      continue;
    }
    clocks.resize(ranks);
    if (is_barrier) {
      add_work(meeting, work, clocks);
      ns += largest(clocks);
      leave(meeting);
    } else {
      meet(plane, i, work, clocks);
    }
  }
  return ns;
}

}  // namespace laggard::analysis
