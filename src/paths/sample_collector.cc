#include "paths/sample_collector.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cinttypes>
#include <utility>

namespace laggard::paths {
namespace {

// Python's frames can only be read as they are now, which says little of an older sample.
constexpr int64_t kFreshSampleNs = 5'000'000;
// A thread counts as working for this many periods after a sample showed it so.
constexpr int64_t kWorkingPeriods = 30;
constexpr int64_t kShortestWorkingNs = 10'000'000'000;
constexpr size_t kPeriodsKept = 16;

}  // namespace

SampleCollector::SampleCollector(const PathFile& file, int thread, VisitLog& log, CallPaths& paths,
                                 Names& names, int epoll)
    : file_(file), thread_(thread), log_(log), paths_(paths), names_(names), epoll_(epoll) {}

void SampleCollector::start() {
  const int pid = paths_.map().pid();
  started_with_python_ = paths_.has_seen_python();
  if (std::string why_not; started_with_python_) {
    python_ = python::Interpreter::find(pid, why_not);
    is_memory_refused_ = python_ == nullptr;
  }
  threads_.clear();
  auto main = Sampler::open(thread_, python_ ? Sampler::Role::kInterpreter : Sampler::Role::kMain,
                            epoll_, this);
  is_refused_ = main == nullptr && errno != ESRCH;
  if (main == nullptr) return;
  threads_.push_back({thread_, std::move(main)});
  may_have_new_threads_ = true;
}

void SampleCollector::find_new_threads() {
  std::error_code gone;
  for (std::filesystem::directory_iterator
           task(fmt::format("/proc/{}/task", paths_.map().pid()), gone),
       end;
       task != end; task.increment(gone)) {
    const int thread = std::stoi(task->path().filename());
    if (std::ranges::find(threads_, thread, &Thread::id) != threads_.end()) continue;
    auto sampler = Sampler::open(thread, Sampler::Role::kWorker, epoll_, this);
    if (sampler == nullptr) continue;
    sampler->set_period(period_ns());
    threads_.push_back({thread, std::move(sampler)});
  }
}

void SampleCollector::set_period(int64_t period_ns) {
  const bool starts =
      periods_.back().since_ns == 0 || started_with_python_ != paths_.has_seen_python();
  if (!starts && (period_ns == this->period_ns() || threads_.empty())) return;
  is_refused_ |= period_ns != 0 && paths_.map().pid() == 0 && !has_ended(file_.process);
  if (period_ns == 0) {
    threads_.clear();
  } else if (starts && !is_refused_ && paths_.map().pid() != 0) {
    start();
  }
  for (const Thread& thread : threads_) thread.sampler->set_period(period_ns);
  add_period({clock_ns(CLOCK_MONOTONIC), threads_.empty() ? 0 : period_ns});
}

void SampleCollector::add_period(Period period) {
  if (periods_.size() == kPeriodsKept) periods_.pop_front();
  period.since_ns = std::max(period.since_ns, periods_.back().since_ns);
  periods_.push_back(period);
}

void SampleCollector::on_loss(int64_t since_ns) {
  if (heard_ != &threads_.front()) return;
  const int64_t period = period_ns();
  add_period({since_ns, 0});
  add_period({log_.now_ns(), period});
}

double SampleCollector::samples_due(int64_t begin_ns, int64_t end_ns) const {
  double samples = 0;
  int64_t until_ns = end_ns;
  for (auto period = periods_.rbegin(); period != periods_.rend() && until_ns > begin_ns;
       ++period) {
    const int64_t from_ns = std::clamp(period->since_ns, begin_ns, until_ns);
    if (period->ns != 0)
      samples += static_cast<double>(until_ns - from_ns) / static_cast<double>(period->ns);
    until_ns = from_ns;
  }
  return samples;
}

void SampleCollector::take() {
  log_.refresh();
  for (Thread& thread : threads_) {
    heard_ = &thread;
    thread.sampler->take(*this);
  }
  threads_.remove_if(
      [&](const Thread& thread) { return thread.has_ended && thread.id != thread_; });
  if (!threads_.empty() && std::exchange(may_have_new_threads_, false)) find_new_threads();
  const int64_t since_ns =
      log_.now_ns() - std::max(kWorkingPeriods * period_ns(), kShortestWorkingNs);
  working_threads_ = 1;
  for (const Thread& thread : threads_) working_threads_ += thread.worked_ns > since_ns ? 1 : 0;
  for (Sample& sample : samples_) {
    if (sample.meter) continue;
    if (const std::optional<Span> visit = log_.visit_at(sample.at_ns)) sample.meter = visit->meter;
  }
}

Name* SampleCollector::python_function() {
  if (python_ == nullptr) return nullptr;
  const std::optional<python::Frame> frame = python_->own_frame(file_.thread);
  if (!frame) return nullptr;
  Name* name = names_.intern({{frame->function}});
  names_.count_line(*name, fmt::format("{}:{}", frame->file, frame->line));
  return name;
}

void SampleCollector::on_sample(int64_t at_ns, const Snapshot& snapshot) {
  const bool is_present = at_ns >= log_.present().begin_ns;
  const std::optional<Span> visit = is_present ? std::nullopt : log_.visit_at(at_ns);
  if (is_present ? log_.purpose().activity == Activity::kCall : !visit) return;

  const bool is_main = heard_ == &threads_.front();
  const bool is_fresh = is_main && is_present && log_.now_ns() - at_ns < kFreshSampleNs;
  const Sighted sighted = paths_.name_of_sample(snapshot, is_fresh ? python_function() : nullptr);
  Sample sample{at_ns, visit ? std::optional(visit->meter) : std::nullopt, &Evidence::running,
                sighted.name};
  if (!is_main) {
    if (sighted.name != nullptr || sighted.waits_for_threads) heard_->worked_ns = at_ns;
    if (sighted.name == nullptr || sighted.waits_for_threads) return;
    sample = {at_ns, sample.meter, &Evidence::beside, whole_of(sighted.name)};
  } else if (sighted.waits_for_threads && sighted.name != nullptr) {
    sample.name = names_.part_of(*whole_of(sighted.name), Nature::kIdleThreads);
  }
  // Python's part in a late sample is unknown, so it counts as one that never came.
  if (sample.name != nullptr || is_fresh || !paths_.has_seen_python()) samples_.push_back(sample);
}

// See proc_pid_syscall(5). The kernel's own samples of a thread that goes to sleep need a
// privilege.
void SampleCollector::peek() {
  if (is_memory_refused_ || threads_.empty() ||
      file_.now.purpose.load().activity != Activity::kWork)
    return;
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
    return;

  const int64_t at_ns = clock_ns(CLOCK_MONOTONIC);
  std::array<uint64_t, kStackCopyBytes / sizeof(uint64_t)> stack;
  const size_t bytes =
      paths_.map().copy_memory(registers.sp, std::as_writable_bytes(std::span(stack)));
  Name* python = python_function();
  if (read_state() != state) return;
  const Sighted sighted =
      paths_.name_of_sample({registers, std::span(stack).first(bytes / sizeof(uint64_t))}, python);
  const bool waits_for_threads =
      sighted.waits_for_threads || (std::atoi(state.c_str()) == SYS_futex && working_threads() > 1);
  const Nature nature = waits_for_threads ? Nature::kIdleThreads : Nature::kOffProcessor;
  Name* name = sighted.name != nullptr ? names_.part_of(*whole_of(sighted.name), nature) : nullptr;
  samples_.push_back({at_ns, std::nullopt, &Evidence::blocked, name});
}

void SampleCollector::move_samples(const Span& span, Evidence& evidence) {
  evidence.threads = working_threads_;
  std::erase_if(samples_, [&](const Sample& sample) {
    const bool is_in_meter =
        sample.meter ? sample.meter == span.meter : span.begin_ns >= log_.present().begin_ns;
    if (!is_in_meter || sample.at_ns < span.begin_ns || sample.at_ns > span.end_ns) return false;
    ++(evidence.*sample.kind)[sample.name];
    return true;
  });
}

void SampleCollector::forget_before(int64_t at_ns) {
  std::erase_if(samples_, [&](const Sample& sample) { return sample.at_ns < at_ns; });
}

}  // namespace laggard::paths
