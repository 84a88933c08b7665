// Samples where one thread of another process runs, through the kernel's perf events. The thread
// gets no signal, and none of its calls is cut short. One thread at a time.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "paths/layout.h"
#include "recorder/library/descriptor.h"

namespace laggard::paths {

struct CpuSample {
  int64_t at_ns;  // On CLOCK_MONOTONIC.
  Registers registers;
  std::vector<uint64_t> stack;
};

class CpuSampler {
 public:
  // Of processor time. Not round, so as not to keep step with the program. In a virtual machine a
  // sample costs the thread about 20 microseconds.
  static constexpr int64_t kPeriodNs = 21'701'417;

  // Null where the kernel refuses it.
  static std::unique_ptr<CpuSampler> prepare(int thread);
  CpuSampler(int descriptor, void* buffer);
  ~CpuSampler();

  // Takes a few microseconds. Sampling then lasts as long as the object.
  void start();

  // Appends the samples since the last call, with only the stacks that are needed. False if some
  // samples were lost.
  bool take(std::vector<CpuSample>& samples,
            const std::function<bool(const Registers&)>& needs_stack);

 private:
  Descriptor event_;
  void* buffer_;
};

}  // namespace laggard::paths
