#include "paths/lost_cores.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "paths/polling_loop.h"

namespace laggard::paths {
namespace {

// A thread with a core of its own is spared the records, and the locked memory for them.
constexpr double kLeastShareQueued = 0.01;
// Fewer polls than this between two looks are no spin.
constexpr int64_t kPollsOfSpin = 1000;
// The interrupt and the two switches of one loss took 20 to 70 us in a virtual machine.
constexpr int64_t kLongestSwitchNs = 150'000;
// On a busy one, about one in 200 took up to this long, which a short task may as well have.
constexpr int64_t kSlowestSwitchNs = 280'000;
// The scheduler's counts lag by up to a tick and a turn, so they say little of shorter pauses.
constexpr int64_t kLagOfCountsNs = 8'000'000;
constexpr int64_t kShortestTheftNs = 1'000'000;
// Of the switches after the last pause. One that has more is no single loss of a core.
constexpr size_t kSwitchesKept = 16;

LostCores::Polling polling_in(const PathFile& file) {
  LostCores::Polling sum;
  for (const Meter& meter :
       std::span(file.meters).first(std::min(file.meters_used.load(), kMaxMeters))) {
    if (!is_poll(meter.purpose.call)) continue;
    sum.polls += meter.visits & INT32_MAX;  // Whatever the file holds, the sum must not overflow.
    sum.ns += static_cast<double>(meter.ticks) * file.ns_per_tick;
  }
  return sum;
}

enum class Held : uint8_t { kUnknown, kNothing, kWork };

Held held_in(const Pause& pause, std::span<const Sampler::Switch> switches) {
  auto next = std::ranges::upper_bound(switches, pause.begin_ns, {}, &Sampler::Switch::at_ns);
  if (next == switches.begin()) return Held::kUnknown;
  int64_t queued_ns = 0;
  int64_t losses = 0;
  for (auto away = next - 1; away != switches.end() && away->at_ns < pause.end_ns; ++away) {
    const bool is_queued = away->to == Sampler::State::kQueued;
    if (away->to == Sampler::State::kUnknown || (is_queued && away + 1 == switches.end()))
      return Held::kUnknown;
    if (!is_queued) continue;
    queued_ns += std::min(away[1].at_ns, pause.end_ns) - std::max(away->at_ns, pause.begin_ns);
    ++losses;
  }
  const int64_t awake_ns = pause.end_ns - pause.begin_ns - queued_ns;
  if (awake_ns < losses * kLongestSwitchNs) return Held::kNothing;
  return awake_ns < std::min(losses * kSlowestSwitchNs, queued_ns / 4) ? Held::kUnknown
                                                                       : Held::kWork;
}

}  // namespace

bool is_poll(uint8_t call) {
  static constexpr bool kIsPoll[] = {
#define COLLECTIVE(...) false,
#define POLL(...) true,
#define WAIT(...) false,
#include "paths/calls.inc"
  };
  return call < std::size(kIsPoll) && kIsPoll[call];
}

LostCores::LostCores(const PathFile& file, int pid, int thread)
    : file_(file), thread_(thread), times_(fmt::format("/proc/{}/task/{}", pid, thread)) {}

// Nothing can be read of a thread that has died. What is left of its last losses stands in.
void LostCores::look(int64_t now_ns) {
  const Polling earlier = std::exchange(polling_, polling_in(file_));
  const int64_t polls = polling_.polls - earlier.polls;
  has_polled_ = polls != 0;
  if (!has_polled_) return;
  std::optional<ThreadTimes> times = times_.read();
  if (file_.ran_until_ns != 0) times = {file_.ran_until_ns, file_.queued_until_ns};
  if (!times) return;
  const ThreadTimes before = std::exchange(counts_, *times);
  const int64_t passed_ns = now_ns - std::exchange(read_at_ns_, now_ns);
  const int64_t queued_ns = times->runnable_ns - before.runnable_ns;
  losses_.queued_ns = queued_ns;
  losses_.interrupted_ns = std::llround(
      std::fmin(std::fmax(polling_.ns - earlier.ns, 0), passed_ns) / PollingLoop::kSpinOfInterrupt);
  // The scheduler counts stolen time as neither running nor queueing. Sleep is taken off later.
  if (sampler_ && *sampler_ != nullptr && file_.ran_until_ns == 0)
    losses_.stolen_ns += passed_ns - (times->running_ns - before.running_ns) - queued_ns;
  if (sampler_ || polls < kPollsOfSpin ||
      static_cast<double>(queued_ns) < kLeastShareQueued * static_cast<double>(passed_ns))
    return;
  sampler_ = Sampler::open(thread_, Sampler::Role::kSwitches, -1, nullptr);
  if (*sampler_ != nullptr)
    switches_.push_back({clock_ns(CLOCK_MONOTONIC), Sampler::State::kAwake});
}

void LostCores::take_switches() {
  const Sampler::News news = (*sampler_)->take({}, {});
  switches_.insert(switches_.end(), news.switches.begin(), news.switches.end());
  if (news.lost_since_ns) switches_.back().to = Sampler::State::kUnknown;
  const int64_t from_ns = std::exchange(counted_sleep_until_ns_, read_at_ns_);
  for (auto away = switches_.begin() + 1; away != switches_.end(); ++away) {
    if (away->to == Sampler::State::kAwake || away->to == Sampler::State::kQueued) continue;
    const int64_t back_ns = away + 1 != switches_.end() ? away[1].at_ns : INT64_MAX;
    losses_.stolen_ns -=
        std::max<int64_t>(std::min(back_ns, read_at_ns_) - std::max(away->at_ns, from_ns), 0);
  }
  losses_.stolen_ns = std::max(losses_.stolen_ns, -kLagOfCountsNs);
}

std::vector<Pause> LostCores::find(std::vector<Pause> pauses) {
  if (sampler_ && *sampler_ != nullptr) take_switches();
  pauses = find(std::move(pauses), switches_, losses_);
  losses_.stolen_ns = std::min(losses_.stolen_ns, kLagOfCountsNs);
  if (switches_.size() > kSwitchesKept) {
    switches_.erase(switches_.begin(), switches_.end() - kSwitchesKept);
    switches_.front() = {INT64_MIN, Sampler::State::kAwake};
  }
  return pauses;
}

// Which of the pauses without a record held the queueing is not known. The longest are taken, since
// they would pass for stalls.
std::vector<Pause> LostCores::find(std::vector<Pause> pauses,
                                   std::span<const Sampler::Switch> switches, Losses& losses) {
  const auto length = [](const Pause& pause) { return pause.end_ns - pause.begin_ns; };
  std::ranges::stable_sort(pauses, std::greater(), length);
  const auto is_brief = [&](const Pause& pause) {
    return length(pause) < kShortestTheftNs && held_in(pause, switches) == Held::kWork;
  };
  int64_t brief_ns = 0;
  for (const Pause& pause : pauses) brief_ns += is_brief(pause) ? length(pause) : 0;
  std::vector<Pause> found;
  for (Pause& pause : pauses) {
    const Held held = held_in(pause, switches);
    if (is_brief(pause)) {
      pause.is_undecided = brief_ns <= losses.interrupted_ns;
    } else if (held != Held::kNothing) {
      int64_t& lost_ns = held == Held::kUnknown ? losses.queued_ns : losses.stolen_ns;
      pause.is_undecided = lost_ns > 0 && length(pause) - kLongestSwitchNs <= lost_ns;
      if (pause.is_undecided) lost_ns -= length(pause);
    }
    if (pause.is_undecided || held == Held::kNothing) found.push_back(pause);
  }
  std::ranges::sort(found, {}, &Pause::begin_ns);
  return found;
}

}  // namespace laggard::paths
