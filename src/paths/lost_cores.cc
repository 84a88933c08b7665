#include "paths/lost_cores.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace laggard::paths {
namespace {

// A thread with a core of its own is spared the records, and the locked memory for them.
constexpr double kLeastShareQueued = 0.01;
// Fewer polls than this between two looks are no spin.
constexpr int64_t kPollsOfSpin = 1000;
// The interrupt and the two switches of one loss took 20 to 70 us in a virtual machine.
constexpr int64_t kLongestSwitchNs = 150'000;
// Of the switches after the last pause. One that has more is no single loss of a core.
constexpr size_t kSwitchesKept = 16;

constexpr bool kIsPoll[] = {
#define COLLECTIVE(...) false,
#define POLL(...) true,
#define WAIT(...) false,
#include "paths/calls.inc"
};

int64_t polls_in(const PathFile& file) {
  int64_t polls = 0;
  for (const Meter& meter :
       std::span(file.meters).first(std::min(file.meters_used.load(), kMaxMeters))) {
    if (meter.purpose.call < std::size(kIsPoll) && kIsPoll[meter.purpose.call])
      polls += meter.visits & INT32_MAX;  // Whatever the file holds, the sum must not overflow.
  }
  return polls;
}

}  // namespace

LostCores::LostCores(const PathFile& file, int pid, int thread)
    : file_(file), thread_(thread), times_(fmt::format("/proc/{}/task/{}", pid, thread)) {}

void LostCores::watch_if_needed(int64_t now_ns) {
  if (sampler_) return;
  const int64_t polls = polls_in(file_);
  if (polls - std::exchange(polls_, polls) < kPollsOfSpin) return;
  const std::optional<ThreadTimes> times = times_.read();
  if (!times) return;
  const int64_t queued_ns = times->runnable_ns - std::exchange(queued_ns_, times->runnable_ns);
  const int64_t passed_ns = now_ns - std::exchange(spun_at_ns_, now_ns);
  if (static_cast<double>(queued_ns) >= kLeastShareQueued * static_cast<double>(passed_ns))
    sampler_ = Sampler::open(thread_, Sampler::Role::kSwitches, -1, nullptr);
}

std::vector<Pause> LostCores::find(std::vector<Pause> pauses) {
  const Sampler::News news = (*sampler_)->take({}, {});
  switches_.insert(switches_.end(), news.switches.begin(), news.switches.end());
  if (news.lost_since_ns && !switches_.empty()) switches_.back().to = Sampler::State::kUnknown;
  pauses = find(std::move(pauses), switches_);
  switches_.erase(switches_.begin(), switches_.end() - static_cast<ptrdiff_t>(std::min(
                                                           switches_.size(), kSwitchesKept)));
  return pauses;
}

std::vector<Pause> LostCores::find(std::vector<Pause> pauses,
                                   std::span<const Sampler::Switch> switches) {
  std::erase_if(pauses, [&](const Pause& pause) {
    int64_t queued_ns = 0;
    int64_t losses = 0;
    auto back = std::ranges::upper_bound(switches, pause.begin_ns, {}, &Sampler::Switch::at_ns);
    for (; back != switches.end(); ++back) {
      if (back == switches.begin()) continue;
      const Sampler::Switch& away = back[-1];
      if (away.at_ns >= pause.end_ns) break;
      if (away.to != Sampler::State::kQueued) continue;
      queued_ns += std::min(back->at_ns, pause.end_ns) - std::max(away.at_ns, pause.begin_ns);
      ++losses;
    }
    return pause.end_ns - pause.begin_ns - queued_ns >= losses * kLongestSwitchNs;
  });
  return pauses;
}

}  // namespace laggard::paths
