// See perf_event_open(2).
#include "paths/sampler.h"

#include <asm/perf_regs.h>
#include <linux/perf_event.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <ctime>
#include <vector>

#include "recorder/kept_descriptor.h"

namespace laggard::paths {
namespace {

// A user may lock 516 KiB for each core. That is one main thread's buffer, and three others'.
constexpr uint32_t kMainStackBytes = 8 << 10;
constexpr uint32_t kWorkerStackBytes = 2 << 10;
// As if for such stacks, a buffer holds 8,192 switches.
constexpr uint32_t kSwitchesStackBytes = 4 << 10;
constexpr unsigned kWorkersOfCore = 3;
constexpr size_t kStacksInBuffer = 32;
constexpr size_t kStacksToWake = 27;
// A thread is idle if it has not run for the second of these after the first.
constexpr int64_t kPatienceNs = 1'000'000'000;
constexpr int64_t kLeastWorkNs = 5'000'000;
// Long enough for a thread to get out of the scheduler.
constexpr int64_t kSinglePeriodNs = 50'000;
constexpr size_t kWordBytes = sizeof(uint64_t);

// The words of a sample's record. The stack is followed by the number of its bytes that are valid.
#if defined(__x86_64__)
constexpr uint64_t kRegisters = 1 << PERF_REG_X86_BP | 1 << PERF_REG_X86_SP | 1 << PERF_REG_X86_IP;
enum Word : uint8_t { kLink, kTime, kAbi, kFp, kSp, kPc, kStackSize, kStack };
#else
constexpr uint64_t kRegisters = 1ULL << PERF_REG_ARM64_X29 | 1ULL << PERF_REG_ARM64_LR |
                                1ULL << PERF_REG_ARM64_SP | 1ULL << PERF_REG_ARM64_PC;
enum Word : uint8_t { kTime = 1, kAbi, kFp, kLink, kSp, kPc, kStackSize, kStack };
#endif

// Pools of idle threads must leave room for the main threads of processes that start later.
thread_local unsigned workers_sampled = 0;

struct MappingRecord {
  perf_event_header header;
  uint32_t pid, thread;
  uint64_t start, bytes, file_offset;
  uint32_t major, minor;
  uint64_t inode, generation;
  uint32_t protection, flags;  // The file's name follows.
};

// Of a thread's beginning or end.
struct TaskRecord {
  perf_event_header header;
  uint32_t pid, parent, thread, parent_thread;
  int64_t at_ns;
};

}  // namespace

std::unique_ptr<Sampler> Sampler::open(int thread, Role role, int epoll, void* key,
                                       bool is_single) {
  static const unsigned most_workers = kWorkersOfCore * sysconf(_SC_NPROCESSORS_ONLN);
  const bool is_worker = role == Role::kWorker || role == Role::kInterpretersWorker;
  if (is_worker && workers_sampled >= most_workers) return nullptr;
  perf_event_attr settings{};
  settings.size = sizeof settings;
  settings.type = PERF_TYPE_SOFTWARE;
  settings.config = PERF_COUNT_SW_CPU_CLOCK;
  settings.sample_period = INT64_MAX / 4;
  settings.sample_type = PERF_SAMPLE_TIME | PERF_SAMPLE_REGS_USER | PERF_SAMPLE_STACK_USER;
  settings.sample_regs_user = kRegisters;
  settings.sample_stack_user = is_worker ? kWorkerStackBytes : kMainStackBytes;
  settings.mmap = settings.mmap2 = settings.task = settings.use_clockid = settings.exclude_hv = 1;
  settings.clockid = CLOCK_MONOTONIC;
  settings.watermark = role == Role::kInterpreter || role == Role::kInterpretersWorker ? 0 : 1;
  settings.wakeup_watermark = settings.watermark ? kStacksToWake * settings.sample_stack_user : 1;
  if (role == Role::kSwitches) {
    settings.config = PERF_COUNT_SW_DUMMY;
    settings.sample_stack_user = kSwitchesStackBytes;
    settings.mmap = settings.mmap2 = settings.task = 0;
    settings.context_switch = settings.sample_id_all = 1;
  }
  if (is_single) {
    settings.sample_period = kSinglePeriodNs;
    settings.disabled = 1;
    settings.mmap = settings.mmap2 = settings.task = 0;
  }
  const auto try_open = [&] {
    return static_cast<int>(
        syscall(SYS_perf_event_open, &settings, thread, -1, -1, PERF_FLAG_FD_CLOEXEC));
  };
  // Samples in the kernel show whose system call or page fault it was, but they need a privilege.
  int descriptor = try_open();
  settings.exclude_kernel = descriptor < 0 ? 1 : 0;
  if (descriptor < 0) descriptor = try_open();

  auto sampler = std::make_unique<Sampler>(
      descriptor, settings.sample_stack_user,
      is_single ? getpagesize() : kStacksInBuffer * settings.sample_stack_user);
  sampler->omits_kernel_ = settings.exclude_kernel;
  epoll_event wish{EPOLLIN | EPOLLET, {.ptr = key}};
  const bool works =
      sampler->buffer_ != MAP_FAILED && can_keep_open(sampler->event_) &&
      (role == Role::kSwitches || epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &wish) == 0) &&
      (!is_single || ioctl(descriptor, PERF_EVENT_IOC_REFRESH, 1) == 0);
  return works ? std::move(sampler) : nullptr;
}

Sampler::Sampler(int descriptor, uint32_t stack_bytes, size_t buffer_bytes)
    : event_(descriptor), stack_bytes_(stack_bytes), buffer_bytes_(buffer_bytes) {
  map_buffer();
  workers_sampled += stack_bytes_ == kWorkerStackBytes ? 1 : 0;
}

Sampler::~Sampler() {
  workers_sampled -= stack_bytes_ == kWorkerStackBytes ? 1 : 0;
  unmap_buffer();
}

void Sampler::map_buffer() {
  buffer_ = mmap(nullptr, getpagesize() + buffer_bytes_, PROT_READ | PROT_WRITE, MAP_SHARED,
                 event_.get(), 0);
}

void Sampler::unmap_buffer() {
  if (buffer_ != MAP_FAILED) munmap(buffer_, getpagesize() + buffer_bytes_);
  buffer_ = MAP_FAILED;
}

// The event counts the thread's time on a processor, with or without a buffer.
void Sampler::rest_unless_working(int64_t now_ns) {
  if (has_worked_) return;
  if (opened_ns_ == 0) opened_ns_ = now_ns;
  int64_t ran_ns = 0;
  if (now_ns - opened_ns_ < kPatienceNs || read(event_.get(), &ran_ns, sizeof ran_ns) < 0) return;
  if (ran_ns < kLeastWorkNs) return unmap_buffer();
  if (buffer_ == MAP_FAILED) map_buffer();
  has_worked_ = buffer_ != MAP_FAILED;
}

void Sampler::set_period(int64_t period_ns) {
  ioctl(event_.get(), PERF_EVENT_IOC_PERIOD, &period_ns);
}

Sampler::News Sampler::take(const std::function<void(int64_t, const Snapshot&)>& on_sample,
                            const std::function<void(Mapping)>& on_mapping) {
  if (buffer_ == MAP_FAILED) return {};
  auto* page = static_cast<perf_event_mmap_page*>(buffer_);
  const std::span words(static_cast<const uint64_t*>(buffer_) + page->data_offset / kWordBytes,
                        page->data_size / kWordBytes);
  const uint64_t head = std::atomic_ref(page->data_head).load(std::memory_order_acquire);
  News news;
  if (head - page->data_tail + (kStack + 1) * kWordBytes + stack_bytes_ > page->data_size)
    news.lost_since_ns = 0;

  std::vector<uint64_t> joined;
  for (uint64_t tail = page->data_tail; tail < head;) {
    const std::span rest = words.subspan(tail / kWordBytes % words.size());
    const auto header = std::bit_cast<perf_event_header>(rest[0]);
    const size_t size = header.size / kWordBytes;
    if (size > rest.size()) {
      joined.assign(rest.begin(), rest.end());
      joined.insert(joined.end(), words.data(), words.data() + size - rest.size());
    }
    const std::span<const uint64_t> record = size > rest.size() ? joined : rest.first(size);
    if (header.type == PERF_RECORD_SAMPLE && size > kStack) {
      const auto at_ns = static_cast<int64_t>(record[kTime]);
      if (news.lost_since_ns) news.lost_since_ns = at_ns;
      on_sample(at_ns, {{record[kPc], record[kSp], record[kFp]},
                        record.subspan(kStack, record.back() / kWordBytes),
                        kLink != 0 ? record[kLink] : 0});
    } else if (header.type == PERF_RECORD_MMAP2) {
      const auto* made = reinterpret_cast<const MappingRecord*>(record.data());
      on_mapping({made->start, made->start + made->bytes, made->file_offset, made->inode,
                  reinterpret_cast<const char*>(made + 1)});
    } else if (header.type == PERF_RECORD_SWITCH && size > kTime) {
      const State awake =
          (header.misc & PERF_RECORD_MISC_SWITCH_OUT_PREEMPT) != 0 ? State::kQueued : State::kAwake;
      const bool sleeps = header.misc == PERF_RECORD_MISC_SWITCH_OUT;
      news.switches.push_back(
          {static_cast<int64_t>(record[kTime]), sleeps ? State::kAsleep : awake});
    } else if (header.type == PERF_RECORD_FORK) {
      const auto* begun = reinterpret_cast<const TaskRecord*>(record.data());
      if (begun->pid == begun->parent)
        news.begun_threads.push_back(static_cast<int>(begun->thread));
    } else if (header.type == PERF_RECORD_EXIT) {
      news.ended_ns = reinterpret_cast<const TaskRecord*>(record.data())->at_ns;
    }
    news.of_threads |= header.type == PERF_RECORD_FORK || header.type == PERF_RECORD_EXIT;
    tail += header.size;
  }
  std::atomic_ref(page->data_tail).store(head, std::memory_order_release);
  return news;
}

}  // namespace laggard::paths
