#include "paths/sample_collector.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <boost/range/adaptor/reversed.hpp>
#include <cinttypes>
#include <cmath>
#include <numbers>
#include <utility>

#include "recorder/process_numbers.h"

namespace laggard::paths {
namespace {

// Python's frames can only be read as they are now, which says little of an older sample.
constexpr int64_t kFreshSampleNs = 5'000'000;
// A thread counts as working for this many periods after a sample showed it so.
constexpr int64_t kWorkingPeriods = 30;
constexpr int64_t kShortestWorkingNs = 10'000'000'000;
constexpr double kWidestSkew = 0.2;
constexpr double kMissesKept = 0.8;  // From look to look.

}  // namespace

void SampleCollector::start() {
  if (paths_.has_seen_python()) python_ = python::Interpreter::find(paths_.map(), paths_.program());
  is_memory_refused_ = paths_.has_seen_python() && python_ == nullptr;
  threads_.clear();
  auto main = Sampler::open(thread_, python_ ? Sampler::Role::kInterpreter : Sampler::Role::kMain,
                            epoll_, this);
  is_refused_ = main == nullptr && errno != ESRCH;
  if (main == nullptr) return;
  threads_.push_back({thread_, std::move(main), file_.thread});
  list_threads();
}

void SampleCollector::list_threads() {
  const std::filesystem::path tasks = fmt::format("/proc/{}/task", paths_.map().pid());
  std::error_code gone;
  std::erase_if(threads_, [&](const Thread& thread) {
    return thread.id != thread_ && !exists(tasks / std::to_string(thread.id), gone);
  });
  for (std::filesystem::directory_iterator task(tasks, gone), end; task != end;
       task.increment(gone)) {
    const int thread = std::stoi(task->path().filename());
    if (std::ranges::find(threads_, thread, &Thread::id) != threads_.end()) continue;
    auto sampler =
        Sampler::open(thread, python_ ? Sampler::Role::kInterpretersWorker : Sampler::Role::kWorker,
                      epoll_, this);
    if (sampler == nullptr) continue;
    sampler->set_period(period_ns());
    threads_.push_back({thread, std::move(sampler), python_ ? own_number_of(task->path()) : 0});
  }
}

void SampleCollector::set_period(int64_t period_ns) {
  period_ns += std::llround((skew_ - 0.5) * kWidestSkew * static_cast<double>(period_ns));
  const bool starts =
      std::exchange(started_with_python_, paths_.has_seen_python()) != paths_.has_seen_python();
  if (!starts && (period_ns == this->period_ns() || threads_.empty())) return;
  is_refused_ |= period_ns != 0 && paths_.map().pid() == 0 && !has_ended(file_.process);
  if (period_ns == 0) {
    threads_.clear();
  } else if (starts && !is_refused_ && paths_.map().pid() != 0) {
    start();
  }
  for (const Thread& thread : threads_) thread.sampler->set_period(period_ns);
  periods_ns_[clock_ns(CLOCK_MONOTONIC)] = threads_.empty() ? 0 : period_ns;
}

double SampleCollector::samples_due(int64_t begin_ns, int64_t end_ns) const {
  double samples = 0;
  for (const auto& [since_ns, period_ns] : boost::adaptors::reverse(periods_ns_)) {
    const int64_t from_ns = std::clamp(since_ns, begin_ns, end_ns);
    const auto ns = static_cast<double>(std::exchange(end_ns, from_ns) - from_ns);
    if (period_ns != 0) samples += ns / static_cast<double>(period_ns);
  }
  return samples;
}

void SampleCollector::rest_idle_threads() {
  missed_threads_ *= kMissesKept;
  for (const Thread& thread : threads_) {
    if (thread.id != thread_) thread.sampler->rest_unless_working(log_.now_ns());
  }
}

void SampleCollector::take() {
  log_.refresh();
  bool threads_changed = false;
  std::vector<int> begun;
  for (Thread& thread : threads_) {
    const Sampler::News news = thread.sampler->take(
        [&](int64_t at_ns, const Snapshot& snapshot) { on_sample(thread, at_ns, snapshot); },
        [&](Mapping mapping) { paths_.note_mapping(std::move(mapping)); });
    threads_changed |= news.of_threads;
    begun.insert(begun.end(), news.begun_threads.begin(), news.begun_threads.end());
    if (news.lost_since_ns && thread.id == thread_)
      periods_ns_.insert({{*news.lost_since_ns, 0}, {log_.now_ns(), period_ns()}});
  }
  if (threads_changed) list_threads();
  for (const int id : begun)
    missed_threads_ += std::ranges::count(threads_, id, &Thread::id) == 0 ? 1 : 0;
  const int64_t since_ns =
      log_.now_ns() - std::max(kWorkingPeriods * period_ns(), kShortestWorkingNs);
  working_threads_ = 1;
  for (const Thread& thread : threads_) working_threads_ += thread.worked_ns > since_ns ? 1 : 0;
  for (Sample& sample : samples_) {
    if (sample.meter) continue;
    if (const std::optional<Span> visit = log_.visit_at(sample.at_ns)) {
      sample.meter = visit->meter;
      sample.phase = static_cast<double>(sample.at_ns - visit->begin_ns) / (visit->ns() + 1);
    }
  }
}

Name* SampleCollector::python_function(int thread) {
  if (python_ == nullptr) return nullptr;
  const std::optional<python::Frame> frame = python_->own_frame(thread);
  if (!frame) return nullptr;
  Name* name = names_.intern({{frame->function}});
  names_.count_line(*name, fmt::format("{}:{}", frame->file, frame->line), {frame->file, {}});
  return name;
}

void SampleCollector::on_sample(Thread& thread, int64_t at_ns, const Snapshot& snapshot) {
  const bool is_present = at_ns >= log_.present().begin_ns;
  if (is_present ? log_.purpose().activity == Activity::kCall : !log_.visit_at(at_ns)) return;

  const bool is_main = thread.id == thread_;
  const bool is_fresh = is_present && log_.now_ns() - at_ns < kFreshSampleNs;
  const Sighted sighted =
      paths_.name_of_sample(snapshot, is_fresh ? python_function(thread.own_number) : nullptr);
  Sample sample{at_ns, &Evidence::running, sighted.name};
  if (!is_main) {
    if (sighted.name != nullptr || sighted.waits_for_threads) thread.worked_ns = at_ns;
    if (sighted.name == nullptr || sighted.waits_for_threads) return;
    sample = {at_ns, &Evidence::beside, whole_of(sighted.name)};
  } else if (sighted.waits_for_threads && sighted.name != nullptr) {
    sample.name = names_.part_of(*whole_of(sighted.name), Nature::kIdleThreads);
  }
  // Python's part in a late sample is unknown, so it counts as one that never came.
  if (sample.name != nullptr || is_fresh || !paths_.has_seen_python()) samples_.push_back(sample);
}

// See proc_pid_syscall(5). The kernel's own samples of a thread that goes to sleep need a
// privilege.
bool SampleCollector::peek() {
  if (is_memory_refused_ || threads_.empty() ||
      file_.now.purpose.load().activity != Activity::kWork)
    return false;
  const Descriptor file(
      open(fmt::format("/proc/{}/task/{}/syscall", paths_.map().pid(), thread_).c_str(),
           O_RDONLY | O_CLOEXEC));
  const auto read_state = [&] {
    std::string text(256, '\0');
    text.resize(std::max<ssize_t>(pread(file.get(), text.data(), text.size(), 0), 0));
    return text;
  };
  const std::string state = read_state();
  is_memory_refused_ = state.empty() && (!file.is_open() ? errno == EACCES : errno == EPERM);
  // It ends with the stack pointer and the instruction.
  Registers registers{};
  const size_t ending = state.rfind(' ', state.rfind(' ') - 1);
  if (ending == state.npos ||
      std::sscanf(&state[ending], "%" SCNx64 " %" SCNx64, &registers.sp, &registers.pc) != 2)
    return false;

  const int64_t at_ns = clock_ns(CLOCK_MONOTONIC);
  std::array<uint64_t, kStackCopyBytes / sizeof(uint64_t)> stack;
  const size_t bytes = paths_.map().copy_memory(registers.sp, stack.data(), sizeof stack);
  Name* python = python_function(file_.thread);
  if (read_state() != state) return false;
  const Sighted sighted =
      paths_.name_of_sample({registers, std::span(stack).first(bytes / sizeof(uint64_t))}, python);
  const bool waits_for_threads =
      sighted.waits_for_threads || (std::atoi(state.c_str()) == SYS_futex && working_threads() > 1);
  const Nature nature = waits_for_threads ? Nature::kIdleThreads : Nature::kOffProcessor;
  Name* name = sighted.name != nullptr ? names_.part_of(*whole_of(sighted.name), nature) : nullptr;
  samples_.push_back({at_ns, &Evidence::blocked, name});
  return true;
}

void SampleCollector::move_samples(const Span& span, bool is_repeated, Evidence& evidence) {
  evidence.threads = working_threads_;
  std::vector<double> phases;
  std::erase_if(samples_, [&](const Sample& sample) {
    const bool is_in_meter = sample.meter ? log_.leader_of(*sample.meter) == span.meter
                                          : span.begin_ns >= log_.present().begin_ns;
    if (!is_in_meter || sample.at_ns < span.begin_ns || sample.at_ns > span.end_ns) return false;
    ++(evidence.*sample.kind)[sample.name];
    if (sample.kind == &Evidence::running && is_repeated) phases.push_back(sample.phase);
    return true;
  });
  const double worth = worth_of_phases(std::move(phases), evidence.asleep / evidence.expected);
  if (worth == 1) return;
  evidence.scale(worth);
  skew_ = std::fmod(skew_ + std::numbers::phi, 1);
}

void SampleCollector::forget_before(int64_t at_ns) {
  std::erase_if(samples_, [&](const Sample& sample) { return sample.at_ns < at_ns; });
  periods_ns_.erase(periods_ns_.begin(), std::prev(periods_ns_.upper_bound(at_ns)));
}

}  // namespace laggard::paths
