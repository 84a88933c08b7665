#include "paths/thread_watch.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "paths/thread_state.h"
#include "recorder/process_numbers.h"

namespace laggard::paths {
namespace {

constexpr double kLeastWaitNs = 1e6;
// The process goes on writing over the oldest marks while they are read.
constexpr int64_t kSafeSlots = Mark::kSlots * 7 / 8;
constexpr int64_t kLongestNapNs = 20'000'000;
constexpr size_t kMostPeekedAt = 8;
// A slot with less waiting than this counts as having none, and likewise at the other end.
constexpr double kLeastShareOfSlot = 0.1;

// That which lies so long before their end.
size_t slot_before(int64_t ns, const std::vector<OtherThreads::Slot>& slots) {
  const auto last = static_cast<double>(slots.size() - 1);
  const double back = std::floor(static_cast<double>(ns) / slots.back().ns);
  return static_cast<size_t>(last - std::clamp(back, 0.0, last));
}

}  // namespace

int64_t ThreadWatch::Behind::end_of(size_t slot) const {
  return end_ns - std::llround(static_cast<double>(slots.size() - 1 - slot) * slots.back().ns);
}

size_t ThreadWatch::Behind::slot_at(int64_t at_ns) const {
  return slot_before(end_ns - at_ns, slots);
}

ThreadWatch::ThreadWatch(const PathFile& file, const VisitLog& log, int pid, int thread)
    : file_(file),
      log_(log),
      thread_(thread),
      folder_(fmt::format("/proc/{}/task/{}", pid, thread)) {}

std::vector<ThreadWatch::Held> ThreadWatch::look_at_others(int open_region,
                                                           std::span<const Sighting> sightings) {
  looked_before_ticks_ = std::exchange(looked_ticks_, log_.now_ticks());
  const uint64_t from_reading = SharedStopwatch::ticks_of(others_reading_);
  const int64_t ticks = file_.other_threads.ticks_since(others_reading_, looked_ticks_);
  const double ns = static_cast<double>(ticks) * log_.ns_a_tick();
  others_waited_ns_ = ns > kLeastWaitNs ? ns : 0;
  slots_.clear();
  if (others_wait()) {
    read_pool();
    read_marks(looked_before_ticks_, from_reading, ticks);
    if (!slots_.back().region && open_region >= 0) slots_.back().region = open_region;
  }
  const bool had_switches = switches_.has_value();
  if (ticks > 0 && !switches_ && thread_ != 0)
    switches_ = Sampler::open(thread_, Sampler::Role::kSwitches, -1, nullptr);
  if (switches_ && *switches_ != nullptr) read_switches();
  std::vector<Held> held = note_sightings(sightings);
  spun_ns_ = other_threads_.take_spin_for_sleep(slots_);
  if (others_wait()) forget_unanswered(may_sleep_for_a_thread(), slots_);
  extend_regions(slots_);

  // Idle workers may spin, so a pool counts only if neither its samples show that, nor the thread
  // what it sleeps for.
  if (const std::optional<bool> wakes = wakes_at_answers(slots_)) wakes_at_answers_ = wakes;
  const bool has_answers = std::ranges::count(slots_, true, &OtherThreads::Slot::has_answer) > 1;
  if (other_threads_.pool_spins() || wakes_at_answers_.value_or(has_answers && !had_switches)) {
    pool_ns_ = 0;
    busy_members_.clear();
  }
  return held;
}

// A thread that spins for its team through nearly all such waits is as good as asleep, and that
// time is measured. Otherwise only each sample speaks for its own moment. A thread that gets no
// answer only keeps MPI moving, and holds nobody up.
std::vector<ThreadWatch::Held> ThreadWatch::note_sightings(std::span<const Sighting> sightings) {
  std::vector<Held> held;
  if (!others_wait()) return held;
  for (const auto& [thread, at_ns, is_idle] : sightings) {
    const OtherThreads::Slot& slot = slots_[slot_before(slots_end_ns_ - at_ns, slots_)];
    if (thread != thread_) {
      const auto member = members_.find(folder_.parent_path() / std::to_string(thread));
      if (member != members_.end() && !member->second.has_called)
        other_threads_.note_pools_sample(slot, is_idle);
      continue;
    }
    other_threads_.note_sample(slot, is_idle);
    const double share = slot.others_waited_ns / (slot.ns + 1);
    if (is_idle && share >= kLeastShareOfSlot)
      held.push_back({at_ns, share >= 1 - kLeastShareOfSlot &&
                                 (busy_members_.empty() || other_threads_.pool_spins())});
  }
  const bool has_answer =
      std::ranges::any_of(std::span(slots_).subspan(1), &OtherThreads::Slot::has_answer);
  if (!has_answer || !other_threads_.works_through_some()) held.clear();
  return held;
}

// What came before the oldest mark lies in the first slot, which is otherwise empty.
void ThreadWatch::read_marks(int64_t from_ticks, uint64_t from_reading, int64_t waited_ticks) {
  const auto ns_of = [&](int64_t ticks) { return static_cast<double>(ticks) * log_.ns_a_tick(); };
  const int64_t last = std::max<int64_t>(looked_ticks_, 0) >> Mark::kSlotBits;
  const int64_t first =
      std::clamp(from_ticks >> Mark::kSlotBits, std::max<int64_t>(last - kSafeSlots, 0), last);
  slots_end_ns_ = log_.now_ns() + std::llround(ns_of(Mark::end_of(last) - looked_ticks_));
  slots_.assign(last - first + 2, {ns_of(Mark::end_of(0))});
  slots_[0].has_answer = true;  // For all that is known.
  slots_[0].ns = ns_of(std::max<int64_t>(Mark::end_of(first - 1) - from_ticks, 0));

  // From the end, since the marks hold only the low bits.
  const uint64_t reading = from_reading + waited_ticks;
  std::vector<std::pair<size_t, int64_t>> ticks_left;
  for (int64_t slot = first; slot <= last; ++slot) {
    const Mark mark = file_.marks[slot % Mark::kSlots];
    if (!mark.is_of(slot)) continue;
    slots_[slot - first + 1].region = mark.region;
    slots_[slot - first + 1].has_answer = mark.has_answer;
    if (slot < last) ticks_left.emplace_back(slot - first + 1, -mark.ticks_since(reading));
  }
  ticks_left.emplace_back(slots_.size() - 1, 0);
  size_t next = slots_[0].ns > 0 ? 0 : 1;
  for (const auto& [slot, left] : ticks_left) {
    const int64_t ticks = std::clamp<int64_t>(waited_ticks - left, 0, waited_ticks);
    spread_wait(ns_of(ticks), std::exchange(next, slot + 1), slot, slots_);
    waited_ticks -= ticks;
  }
}

// After a time without waits this counts too much, which only calls for peeks.
void ThreadWatch::read_pool() {
  std::map<std::filesystem::path, Member> earlier = std::exchange(members_, {});
  busy_members_.clear();
  pool_ns_ = 0;
  std::error_code gone;
  for (std::filesystem::directory_iterator task(folder_.parent_path(), gone), end; task != end;
       task.increment(gone)) {
    if (task->path() == folder_) continue;
    Member& member = members_[task->path()] = earlier[task->path()];
    if (member.own_number == 0) member.own_number = own_number_of(task->path());
    for (const int caller : file_.callers) member.has_called |= caller == member.own_number;
    const std::optional<ThreadTimes> times =
        member.has_called ? std::nullopt : ThreadTimesFile(task->path()).read();
    if (!times) continue;
    const int64_t awake_ns = times->running_ns + times->runnable_ns;
    // MPI's own threads may have queued for long while the process started.
    if (member.awake_ns == 0) member.awake_ns = times->runnable_ns;
    const auto ns = static_cast<double>(awake_ns - std::exchange(member.awake_ns, awake_ns));
    if (ns < kLeastWaitNs) continue;
    pool_ns_ += ns;
    if (busy_members_.size() < kMostPeekedAt) busy_members_.push_back(task->path());
  }
}

// Threads wait for each other in a futex, or in naps. See proc_pid_syscall(5), which needs access
// to the process.
bool ThreadWatch::may_sleep_for_a_thread() const {
  if (log_.now_ns() - switched_ns_ < kLongestNapNs || other_threads_.spins()) return true;
  const std::string call = read_note(folder_ / "syscall");
  return call.empty() || call.starts_with(fmt::format("{} ", SYS_futex));
}

void ThreadWatch::read_switches() {
  using State = Sampler::State;
  Sampler::News news = (*switches_)->take({}, {});
  if (!news.switches.empty()) switched_ns_ = news.switches.back().at_ns;
  if (news.lost_since_ns && !news.switches.empty()) news.switches.back().to = State::kUnknown;
  news.switches.push_back(
      {slots_end_ns_, (news.switches.empty() ? last_switch_ : news.switches.back()).to});
  const double slot_ns = slots_.empty() ? 1 : slots_.back().ns;
  // In slots, of which the first has no switches.
  const auto count = static_cast<double>(slots_.size());
  const auto place_of = [&](int64_t at_ns) {
    return std::clamp(count - static_cast<double>(slots_end_ns_ - at_ns) / slot_ns,
                      std::min(count, 1.0), count);
  };
  for (const Sampler::Switch& next : news.switches) {
    const auto [since_ns, state] = std::exchange(last_switch_, next);
    const double end = state == State::kUnknown ? 0 : place_of(next.at_ns);
    const double begin = place_of(since_ns);
    for (auto number = static_cast<size_t>(begin);
         begin < end && number < static_cast<size_t>(std::ceil(end)); ++number) {
      OtherThreads::Slot& slot = slots_[number];
      const auto edge = static_cast<double>(number);
      (state == State::kAsleep ? slot.least_asleep_ns : slot.least_awake_ns) +=
          (std::min(end, edge + 1) - std::max(begin, edge)) * slot_ns;
    }
  }
  last_switch_.at_ns = log_.now_ns();
}

// A process that has finished has left its own last count.
std::optional<ThreadWatch::Behind> ThreadWatch::read_counts(double ended_calls_ns) {
  std::optional<ThreadTimes> counts = times_.read();
  int64_t until_ns = log_.now_ns();
  if (const int64_t ran_ns = file_.ran_until_ns; ran_ns != 0) {
    counts = {ran_ns, file_.queued_until_ns};
    until_ns = log_.present().begin_ns;
  }
  if (!counts || until_ns <= counted_ns_) return {};
  counts->running_ns -= file_.ran_before_ns;
  counts->runnable_ns -= file_.queued_before_ns;
  const double in_calls_ns = ended_calls_ns + (log_.purpose().is_call() ? log_.present().ns() : 0);
  idleness_.note({static_cast<double>(until_ns - file_.opened_ns), *counts, in_calls_ns});
  if (const auto ran_ns = static_cast<double>(counts->running_ns);
      kernel_time_.wants_reading(ran_ns))
    kernel_time_.note(kernel_ns_of(folder_), ran_ns, in_calls_ns);

  const int64_t from_ns = std::exchange(counted_ns_, until_ns);
  const ThreadTimes before = std::exchange(counts_, *counts);
  const auto wall_ns = static_cast<double>(until_ns - from_ns);
  const auto awake_ns = static_cast<double>(counts->running_ns - before.running_ns +
                                            counts->runnable_ns - before.runnable_ns);
  std::vector<double> ns = other_threads_.behind_ns(
      {wall_ns, wall_ns - (in_calls_ns - std::exchange(in_calls_ns_, in_calls_ns)),
       wall_ns - awake_ns + spun_ns_, slots_, pool_ns_});
  const double behind_ns = std::accumulate(ns.begin(), ns.end(), 0.0);
  double unmarked_sleep_ns = wall_ns - awake_ns;
  for (const OtherThreads::Slot& slot : slots_) unmarked_sleep_ns -= slot.least_asleep_ns;
  const double most_unmarked_ns =
      slots_.empty() ? 0 : std::max(std::min(slots_[0].others_waited_ns, unmarked_sleep_ns), ns[0]);
  const int64_t unsure_ticks = file_.others_unsure_ticks;
  const double unsure_ns = (static_cast<double>(unsure_ticks) -
                            static_cast<double>(std::exchange(unsure_ticks_, unsure_ticks))) *
                           log_.ns_a_tick();
  if (std::max(behind_ns, most_unmarked_ns) < kLeastWaitNs) return {};
  idleness_.note_behind(std::max(behind_ns - spun_ns_, 0.0));
  const double slotted_ns = slots_.back().ns * static_cast<double>(slots_.size() - 1);
  return Behind{slots_end_ns_ - std::llround(slotted_ns + slots_[0].ns),
                slots_end_ns_,
                other_threads_.open_ns() + std::clamp(unsure_ns, 0.0, behind_ns),
                slots_,
                std::move(ns),
                most_unmarked_ns};
}

void ThreadWatch::peek() {
  if (!file_.other_threads.is_running()) return;
  const bool is_in_call = file_.now.purpose.load().is_call();
  const char state = state_of(folder_);
  const bool none_works =
      !is_in_call && (state == 'S' || state == 'D' || other_threads_.spins()) &&
      std::ranges::none_of(busy_members_, [](const auto& task) { return state_of(task) == 'R'; });
  if (state != 0 && file_.other_threads.is_running()) other_threads_.note_peek(none_works);
}

}  // namespace laggard::paths
