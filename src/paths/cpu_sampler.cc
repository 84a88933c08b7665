// See perf_event_open(2).
#include "paths/cpu_sampler.h"

#include <asm/perf_regs.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <atomic>
#include <bit>
#include <ctime>

namespace laggard::paths {
namespace {

constexpr uint32_t kStackBytes = 8 << 10;
// Half of what the kernel lets a user lock for each core. It lasts 0.7 s.
constexpr size_t kBufferBytes = 256 << 10;

// The kernel writes them in this order: frame pointer, stack pointer, instruction.
#if defined(__x86_64__)
constexpr uint64_t kRegisters = 1 << PERF_REG_X86_BP | 1 << PERF_REG_X86_SP | 1 << PERF_REG_X86_IP;
#else
constexpr uint64_t kRegisters =
    1ULL << PERF_REG_ARM64_X29 | 1ULL << PERF_REG_ARM64_SP | 1ULL << PERF_REG_ARM64_PC;
#endif

// The words of a sample's record. The stack is followed by the number of its bytes that are valid.
enum Word : uint8_t { kHeader, kTime, kAbi, kFp, kSp, kPc, kStackSize, kStack };
constexpr size_t kRecordBytes = (kStack + 1) * sizeof(uint64_t) + kStackBytes;

size_t mapped_bytes() { return getpagesize() + kBufferBytes; }

}  // namespace

std::unique_ptr<CpuSampler> CpuSampler::prepare(int thread) {
  perf_event_attr settings{};
  settings.size = sizeof settings;
  settings.type = PERF_TYPE_SOFTWARE;
  settings.config = PERF_COUNT_SW_CPU_CLOCK;
  settings.sample_period = kPeriodNs;
  settings.sample_type = PERF_SAMPLE_TIME | PERF_SAMPLE_REGS_USER | PERF_SAMPLE_STACK_USER;
  settings.sample_regs_user = kRegisters;
  settings.sample_stack_user = kStackBytes;
  settings.exclude_kernel = settings.exclude_hv = 1;  // So it needs no privilege.
  settings.disabled = 1;
  settings.use_clockid = 1;
  settings.clockid = CLOCK_MONOTONIC;
  const auto event = static_cast<int>(
      syscall(SYS_perf_event_open, &settings, thread, -1, -1, PERF_FLAG_FD_CLOEXEC));
  if (event < 0) return nullptr;
  void* buffer = mmap(nullptr, mapped_bytes(), PROT_READ | PROT_WRITE, MAP_SHARED, event, 0);
  if (buffer != MAP_FAILED) return std::make_unique<CpuSampler>(event, buffer);
  close(event);
  return nullptr;
}

CpuSampler::CpuSampler(int descriptor, void* buffer) : event_(descriptor), buffer_(buffer) {}

CpuSampler::~CpuSampler() { munmap(buffer_, mapped_bytes()); }

void CpuSampler::start() { ioctl(event_.get(), PERF_EVENT_IOC_ENABLE, 0); }

bool CpuSampler::take(std::vector<CpuSample>& samples,
                      const std::function<bool(const Registers&)>& needs_stack) {
  auto* page = static_cast<perf_event_mmap_page*>(buffer_);
  const auto* words = static_cast<const uint64_t*>(buffer_) + getpagesize() / sizeof(uint64_t);
  const uint64_t head = std::atomic_ref(page->data_head).load(std::memory_order_acquire);
  const bool was_full = head - page->data_tail + kRecordBytes > kBufferBytes;

  for (uint64_t tail = page->data_tail; tail < head;) {
    const auto word = [&](uint64_t index) -> const uint64_t& {
      return words[(tail / sizeof(uint64_t) + index) % (kBufferBytes / sizeof(uint64_t))];
    };
    const auto header = std::bit_cast<perf_event_header>(word(kHeader));
    if (header.type == PERF_RECORD_SAMPLE && header.size == kRecordBytes) {
      CpuSample sample{static_cast<int64_t>(word(kTime)), {word(kPc), word(kSp), word(kFp)}, {}};
      if (needs_stack(sample.registers)) {
        sample.stack.resize(word(kStack + kStackBytes / sizeof(uint64_t)) / sizeof(uint64_t));
      }
      for (size_t i = 0; i < sample.stack.size(); ++i) sample.stack[i] = word(kStack + i);
      samples.push_back(std::move(sample));
    }
    tail += header.size;
  }
  std::atomic_ref(page->data_tail).store(head, std::memory_order_release);
  return !was_full;
}

}  // namespace laggard::paths
