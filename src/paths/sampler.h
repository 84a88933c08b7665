// Samples where one thread of another process runs, through the kernel's perf events. The thread
// gets no signal, and none of its calls is cut short. One thread at a time.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "paths/layout.h"
#include "paths/memory_map.h"
#include "recorder/library/descriptor.h"

namespace laggard::paths {

// A thread at one moment.
struct Snapshot {
  Registers registers{};
  std::span<const uint64_t> stack{};
  uint64_t link = 0;  // On Arm, a function that calls no other keeps its return address here.
};

class Sampler {
 public:
  enum class Role : uint8_t {
    kMain,
    kInterpreter,         // A main thread whose every sample must be taken at once.
    kWorker,              // Only its innermost functions matter.
    kInterpretersWorker,  // Both of the two above.
    kSwitches,  // It takes no samples, and tells when the thread leaves its core and returns.
  };

  // A thread that is kQueued is awake too, but has lost its core.
  enum class State : uint8_t { kUnknown, kAwake, kQueued, kAsleep };
  struct Switch {
    int64_t at_ns;
    State to;
  };

  struct News {
    bool of_threads = false;  // One has begun or ended.
    std::vector<int> begun_threads{};
    std::optional<int64_t> lost_since_ns{};
    std::optional<int64_t> ended_ns{};  // The thread itself has ended.
    std::vector<Switch> switches{};
  };

  // Null where the kernel refuses it. `epoll` wakes with `key` when there are samples to take.
  // With `is_single` it takes one sample, as soon as the thread runs.
  static std::unique_ptr<Sampler> open(int thread, Role role, int epoll, void* key,
                                       bool is_single = false);
  Sampler(int descriptor, uint32_t stack_bytes, size_t buffer_bytes);
  ~Sampler();

  bool omits_kernel() const { return omits_kernel_; }
  // Samples after each so much processor time, counted from now. It takes none before.
  void set_period(int64_t period_ns);
  // An idle thread gives up its buffer, whose locked memory all of the user's jobs share, until
  // this finds that it has worked.
  void rest_unless_working(int64_t now_ns);
  // Tells what the thread did, in order. Times are on CLOCK_MONOTONIC.
  News take(const std::function<void(int64_t, const Snapshot&)>& on_sample,
            const std::function<void(Mapping)>& on_mapping);

 private:
  void map_buffer();
  void unmap_buffer();

  Descriptor event_;
  const uint32_t stack_bytes_;
  const size_t buffer_bytes_;
  void* buffer_ = nullptr;
  int64_t opened_ns_ = 0;
  bool has_worked_ = false;
  bool omits_kernel_ = false;
};

}  // namespace laggard::paths
