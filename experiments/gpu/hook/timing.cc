// Times a GPU with few events. They go where work can turn into waiting: around a collective's
// kernel, at a stream's wait or a sync once collectives are in use, and before an MPI call. Random
// launches are bracketed too, to divide the work among the kernels' names.
#include "timing.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cinttypes>
#include <cstdio>
#include <deque>
#include <mutex>
#include <random>
#include <unordered_map>

#include "../record.h"

struct Kernel {
  std::string name;
  bool is_collective = false;
  int64_t launches = 0;
  int64_t samples = 0;
  double sampled_ns = 0;
};

namespace {

// One launch is bracketed for each 4 ms of the GPU's time, and at least one in 1,000.
constexpr double kSamplePeriodNs = 4e6;
constexpr double kLeastChance = 0.001;
// Until a kernel's first sample has come back.
constexpr double kFirstChance = 0.02;
// Bounds the time that one call spends on reading events.
constexpr int kReadsInASync = 64;
constexpr int kReadsInALaunch = 2;
// A program that never syncs has its events read in launches, from this many on.
constexpr size_t kLongBacklog = 1024;
constexpr int kEventsMadeAhead = 256;
constexpr unsigned kNonBlockingStream = 1;

// An interval whose events the GPU may not have reached. With no `start`, the host's time holds.
struct Pending {
  Interval interval{};
  Word start = 0;
  Word end = 0;
  Kernel* sampled = nullptr;
};

// A stream's run of compute kernels.
struct Span {
  Word stream = 0;
  bool is_open = false;
  Pending pending;
};

int64_t thread_id() {
  thread_local const int64_t id = gettid();
  return id;
}

class Timing {
 public:
  Bracket begin(Word function, Word stream, bool is_graph) {
    Kernel& kernel = kernel_of(function, is_graph);
    ++kernel.launches;
    Span& span = span_of(stream);
    if (kernel.is_collective) {
      has_collectives_ = true;
      close(span);
    } else {
      if (!span.is_open) open(span);
      if (!is_drawn(kernel)) return {};
    }
    if (is_capturing(stream)) return {};
    if (pending_.size() > kLongBacklog) read(kReadsInALaunch);
    return {mark(stream), &kernel};
  }

  void end(const Bracket& bracket, Word stream) {
    Kernel& kernel = *bracket.kernel;
    const char* kind = kernel.is_collective ? "collective" : "sample";
    pending_.push_back(
        {{kind, 0, 0, thread_id(), kernel.name.c_str()}, bracket.start, mark(stream), &kernel});
  }

  void stream_waits(Word stream) {
    if (has_collectives_) close(span_of(stream));
  }

  // Without collectives the sync's own interval stands for the span, which then needs no event.
  void sync() {
    if (has_collectives_) close_spans();
    for (Span& span : spans_)
      if (is_callers(span)) span.is_open = false;
    read(kReadsInASync);
  }

  void close_spans() {
    for (Span& span : spans_)
      if (is_callers(span)) close(span);
  }

  void keep(const Interval& interval) {
    if (is_recording_) intervals_.push_back(interval);
  }

  void report() {
    read(static_cast<int>(pending_.size()));
    int64_t launches = 0;
    for (const auto& [function, kernel] : kernels_) {
      launches += kernel.launches;
      // book.py multiplies a kernel's count by the mean of its samples.
      keep({"launches", 0, kernel.launches, 0, kernel.name.c_str()});
    }
    std::printf("hook launches=%" PRId64 " events=%" PRId64 " unfinished=%zu\n", launches, events_,
                pending_.size());
    write_record("hook", intervals_);
  }

 private:
  Kernel& kernel_of(Word function, bool is_graph) {
    const auto [entry, is_new] = kernels_.try_emplace(function);
    if (is_new) {
      const char* name = "graph";
      if (!is_graph && driver_.name_of_function(&name, function) != 0 &&
          driver_.name_of_kernel(&name, function) != 0)
        name = "unnamed";
      entry->second.name = name;
      entry->second.is_collective = entry->second.name.find("nccl") != std::string::npos;
    }
    return entry->second;
  }

  Span& span_of(Word stream) {
    const auto found = std::ranges::find(spans_, stream, &Span::stream);
    return found != spans_.end() ? *found : spans_.emplace_back(Span{stream, false, {}});
  }

  // The first launch is never drawn, since it loads the kernel's code.
  bool is_drawn(const Kernel& kernel) {
    if (kernel.launches <= 2) return kernel.launches == 2;
    const double chance =
        kernel.samples == 0
            ? kFirstChance
            : kernel.sampled_ns / static_cast<double>(kernel.samples) / kSamplePeriodNs;
    return static_cast<double>(random_()) <
           std::max(chance, kLeastChance) * std::minstd_rand::max();
  }

  bool is_callers(const Span& span) const {
    return !ranks_are_threads_ || span.pending.interval.lane == thread_id();
  }

  bool is_capturing(Word stream) const {
    int status = 0;
    return driver_.capture_status(stream, &status) != 0 || status != 0;
  }

  void open(Span& span) {
    const Word start = has_collectives_ && !is_capturing(span.stream) ? mark(span.stream) : 0;
    span.pending = {{"compute", now_ns(), 0, thread_id(), "span"}, start, 0, nullptr};
    span.is_open = true;
  }

  void close(Span& span) {
    if (!span.is_open) return;
    span.is_open = false;
    if (is_capturing(span.stream)) return;
    span.pending.end = mark(span.stream);
    pending_.push_back(span.pending);
  }

  // Events give only differences, so one of them is tied to the host's clock.
  void make_base() {
    Word stream = 0;
    driver_.create_stream(&stream, kNonBlockingStream);
    driver_.create_event(&base_, 0);
    for (int warm = 0; warm < 2; ++warm) {
      driver_.record_event(base_, stream);
      driver_.await_event(base_);
    }
    base_ns_ = now_ns();
    for (int made = 0; made < kEventsMadeAhead; ++made)
      driver_.create_event(&spare_.emplace_back(), 0);
  }

  Word mark(Word stream) {
    if (base_ == 0) make_base();
    if (spare_.empty()) driver_.create_event(&spare_.emplace_back(), 0);
    const Word event = spare_.back();
    spare_.pop_back();
    driver_.record_event(event, stream);
    ++events_;
    return event;
  }

  // Returns false while the GPU has not reached the interval's end.
  bool resolve(Pending& pending) {
    Interval& interval = pending.interval;
    float length_ms = 0;
    if (pending.start != 0 && driver_.elapsed_ms(&length_ms, pending.start, pending.end) != 0)
      return false;
    // A sample's place in time matters only to a record.
    if (is_recording_ || has_collectives_ || pending.sampled == nullptr) {
      float end_ms = 0;
      if (driver_.elapsed_ms(&end_ms, base_, pending.end) != 0) return false;
      interval.end_ns = base_ns_ + static_cast<int64_t>(end_ms * 1e6);
    }
    if (pending.start != 0)
      interval.start_ns = interval.end_ns - static_cast<int64_t>(length_ms * 1e6);
    if (pending.sampled != nullptr) {
      ++pending.sampled->samples;
      pending.sampled->sampled_ns += length_ms * 1e6;
    }
    return true;
  }

  void read(int most) {
    for (; most > 0 && !pending_.empty() && resolve(pending_.front()); --most) {
      const Pending& done = pending_.front();
      keep(done.interval);
      if (done.start != 0) spare_.push_back(done.start);
      spare_.push_back(done.end);
      pending_.pop_front();
    }
  }

  Driver driver_;
  const bool is_recording_ = is_recording();
  const bool ranks_are_threads_ = std::getenv("PROBE_RANKS_ARE_THREADS") != nullptr;
  std::minstd_rand random_{std::random_device{}()};
  std::unordered_map<Word, Kernel> kernels_;
  std::vector<Span> spans_;
  std::deque<Pending> pending_;
  std::vector<Word> spare_;
  std::vector<Interval> intervals_;
  bool has_collectives_ = false;
  Word base_ = 0;
  int64_t base_ns_ = 0;
  int64_t events_ = 0;
};

std::atomic<bool> is_enabled = true;
std::mutex mutex;

// Never destroyed, since other exit handlers still call the driver.
Timing& timing() {
  static Timing* const instance = [] {
    static const pid_t owner = getpid();
    std::atexit([] {
      if (getpid() != owner) return;
      const std::scoped_lock lock(mutex);
      timing().report();
    });
    return new Timing;
  }();
  return *instance;
}

}  // namespace

Bracket before_launch(Word function, Word stream, bool is_graph) {
  if (!is_enabled) return {};
  const std::scoped_lock lock(mutex);
  return timing().begin(function, stream, is_graph);
}

void after_launch(const Bracket& bracket, Word stream) {
  if (bracket.start == 0) return;
  const std::scoped_lock lock(mutex);
  timing().end(bracket, stream);
}

void before_stream_waits(Word stream) {
  if (!is_enabled) return;
  const std::scoped_lock lock(mutex);
  timing().stream_waits(stream);
}

int64_t before_sync() {
  if (!is_enabled) return 0;
  const int64_t start_ns = now_ns();
  const std::scoped_lock lock(mutex);
  timing().sync();
  return start_ns;
}

void after_sync(int64_t start_ns, const char* name) {
  if (start_ns == 0) return;
  const std::scoped_lock lock(mutex);
  timing().keep({"sync", start_ns, now_ns(), thread_id(), name});
}

// What a wrapper of MPI would call.
PROBE_API void probe_before_mpi() {
  const std::scoped_lock lock(mutex);
  timing().close_spans();
}

PROBE_API void probe_enable(int is_on) { is_enabled = is_on != 0; }
