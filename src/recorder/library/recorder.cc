#include "recorder/library/recorder.h"

#include <unistd.h>

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <new>

#include "recorder/library/options.h"
#include "recorder/library/ring_file.h"

namespace laggard {
namespace {

template <typename T>
T* at(RingHeader* ring, size_t offset) {
  return reinterpret_cast<T*>(reinterpret_cast<char*>(ring) + offset);
}

// The same for every recorder of a process, and too slow to read for each of 65,000.
struct Host {
  pid_t pid = 0;
  ProcessId process;
  ClockSource clock = ClockSource::kMonotonic;
};

const Host& host() {
  static thread_local Host known;
  if (const pid_t pid = getpid(); known.pid != pid) {
    known = {pid, this_process(), host_clock_source()};
  }
  return known;
}

}  // namespace

// Offsets in the ring file.
struct Recorder::Storage {
  explicit Storage(const laggard_options& options) {
    const size_t regions = options.max_regions;
    ticks = ns + regions * sizeof(int64_t);
    entries = ticks + (regions + 1) * sizeof(int64_t);
    table = entries + regions * sizeof(RegionTable::Entry);
    rows = (table + regions * sizeof(RegionHeader) + options.name_bytes + 63) / 64 * 64;
  }

  RingShape shape(const laggard_options& options) const {
    return {.magic = kRingMagic,
            .rank = static_cast<uint32_t>(options.rank),
            .ranks = static_cast<uint32_t>(options.size),
            .table_offset = static_cast<uint32_t>(table),
            .rows_offset = static_cast<uint32_t>(rows),
            .ring_bytes = static_cast<uint32_t>(options.ring_bytes),
            .max_regions = static_cast<uint16_t>(options.max_regions),
            .patient = options.patient != 0,
            .process = host().process,
            .opened_unix_ns = clock_ns(CLOCK_REALTIME)};
  }

  size_t recorder = sizeof(RingHeader);
  size_t ns = recorder + sizeof(Recorder);
  size_t ticks;
  size_t entries;
  size_t table;
  size_t rows;
};

int Recorder::open(laggard_options options, Recorder** recorder) {
  if (const int result = complete_options(options); result != LAGGARD_OK) return result;
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, [] {
    pthread_atfork(nullptr, nullptr, [] { ++forks_; });
    rehearse();
  });

  const Storage storage(options);
  RingHeader* ring = nullptr;
  const int result = create_ring_file(options.folder, storage.shape(options), &ring);
  if (result == LAGGARD_OK) {
    *recorder =
        new (at<void>(ring, storage.recorder)) Recorder(ring, storage, options, host().clock);
  }
  return result;
}

// Code is mapped in on first use too, the C library's included. So record one step into scrap.
void Recorder::rehearse() {
  laggard_options options{};
  options.ring_bytes = 64;
  options.sum_steps = options.max_regions = options.name_bytes = 1;
  const Storage storage(options);
  struct {
    RingHeader header;
    char rest[sizeof(Recorder) + 256];
  } scrap{};
  scrap.header.shape = storage.shape(options);
  Recorder recorder(&scrap.header, storage, options, host().clock);

  recorder.regions_.find_or_add("a", LAGGARD_WORK);
  recorder.begin(recorder.regions_.find("a"), /*lasting=*/false);
  recorder.add(0, kMaxStepNs / 2);
  recorder.finish();
}

Recorder::Recorder(RingHeader* ring, const Storage& storage, const laggard_options& options,
                   ClockSource clock)
    : ring_(ring),
      regions_({at<RegionTable::Entry>(ring, storage.entries), options.max_regions},
               {at<char>(ring, storage.table), storage.rows - storage.table}, &ring->table_bytes),
      ns_(at<int64_t>(ring, storage.ns)),
      ticks_(at<int64_t>(ring, storage.ticks)),
      no_region_(static_cast<uint16_t>(options.max_regions)),
      sum_steps_(options.sum_steps),
      clock_(clock),
      last_ticks_(clock_.ticks()) {
  stack_[0] = {no_region_, true};
}

void Recorder::close() { munmap(ring_.header(), ring_file_bytes(ring_.header()->shape)); }

void Recorder::end_other_than_innermost(int region) {
  if (!regions_.has(region)) return;
  if (too_deep_ > 0) {
    --too_deep_;
    return;
  }
  uint32_t level = depth_;
  while (level > 0 && stack_[level].region != region) --level;
  if (level == 0) {
    ++unbalanced_;
    return;
  }
  charge();
  unbalanced_ += depth_ - level;
  depth_ = level - 1;
}

void Recorder::set_outside(int region) {
  if (!regions_.has(region)) return;
  charge();
  stack_[0].region = static_cast<uint16_t>(region);
  fresh_ = true;
}

bool Recorder::can_add(uint32_t region, int64_t ns) const {
  return ns >= 0 && ns <= kMaxStepNs - ns_[region];
}

int Recorder::add(int region, int64_t ns) {
  if (!regions_.has(region) || !can_add(region, ns)) return LAGGARD_INVALID;
  ns_[region] += ns;
  fresh_ = true;
  return LAGGARD_OK;
}

void Recorder::close_forgotten_regions() {
  if (depth_ == 0) return;
  charge();
  const Open* kept_end = std::remove_if(stack_ + 1, stack_ + depth_ + 1,
                                        [](const Open& open) { return !open.lasting; });
  const auto kept = static_cast<uint32_t>(kept_end - stack_ - 1);
  if (kept == depth_) return;
  unbalanced_ += depth_ - kept + too_deep_;
  depth_ = kept;
  too_deep_ = 0;
}

void Recorder::step() {
  if (summed_steps_ == 0) row_label_ = label_;
  count_label();
  if (++summed_steps_ == sum_steps_) publish();
}

int Recorder::step_with(std::span<const int64_t> ns) {
  if (ns.size() > regions_.size()) return LAGGARD_INVALID;
  const bool whole_row = !fresh_ && !carried_ && sum_steps_ == 1 && unbalanced_ == 0;
  if (whole_row) [[likely]] {
    if (!ring_.publish(ns, label_, 0)) return LAGGARD_INVALID;
    count_label();
    return LAGGARD_OK;
  }
  for (uint32_t region = 0; region < ns.size(); ++region) {
    if (!can_add(region, ns[region])) return LAGGARD_INVALID;
  }
  for (uint32_t region = 0; region < ns.size(); ++region) ns_[region] += ns[region];
  fresh_ = true;
  close_forgotten_regions();
  step();
  return LAGGARD_OK;
}

void Recorder::finish() {
  if (fresh_ || summed_steps_ > 0) {
    close_forgotten_regions();
    if (summed_steps_ == 0) row_label_ = label_;
    publish();
  }
  ring_.finish();
}

void Recorder::count_label() { label_ = static_cast<int64_t>(static_cast<uint64_t>(label_) + 1); }

void Recorder::convert_ticks(std::span<int64_t> ns) {
  charge();
  const double ns_a_tick = clock_.lap();
  // A counter that stepped back gives zero. One that leapt gives a value that publish() refuses.
  constexpr auto kRefused = static_cast<double>(kMaxStepNs + 1);
  for (size_t region = 0; region < ns.size(); ++region) {
    const double timed = static_cast<double>(ticks_[region]) * ns_a_tick;
    ns[region] += static_cast<int64_t>(std::clamp(timed, 0.0, kRefused));
    ticks_[region] = 0;
  }
}

void Recorder::publish() {
  const std::span<int64_t> ns(ns_, regions_.size());
  convert_ticks(ns);
  if (!ring_.publish(ns, row_label_, unbalanced_)) ring_.count_step();
  std::fill(ns.begin(), ns.end(), 0);
  fresh_ = false;
  carried_ = depth_ > 0 || stack_[0].region != no_region_;
  unbalanced_ = 0;
  summed_steps_ = 0;
}

}  // namespace laggard
