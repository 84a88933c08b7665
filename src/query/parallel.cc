#include "query/parallel.h"

#include <oneapi/tbb/info.h>
#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/parallel_pipeline.h>
#include <oneapi/tbb/task_arena.h>

#include <utility>

namespace laggard::query {
namespace {

constexpr size_t kMostWorkers = 12;

thread_local bool is_in_arena = false;

// Marks a thread while it works in an arena, so that the loops which it starts stay there.
class InArena {
 public:
  InArena() = default;
  InArena(const InArena&) = delete;
  InArena& operator=(const InArena&) = delete;
  ~InArena() { is_in_arena = was_in_arena_; }

 private:
  bool was_in_arena_ = std::exchange(is_in_arena, true);
};

// The same function, for a thread of an arena to call.
template <typename... Arguments>
auto marked(const std::function<void(Arguments...)>& function) {
  return [&function](Arguments... arguments) {
    const InArena mark;
    function(arguments...);
  };
}

// Isolated, so that a thread that waits in a nested loop never starts an outer task, which would
// reuse the buffers of the one that it is in.
void run_on_workers(const std::function<void()>& work) {
  static tbb::task_arena arena(static_cast<int>(worker_count()));
  if (is_in_arena) return tbb::this_task_arena::isolate(work);
  arena.execute([&] { tbb::this_task_arena::isolate(work); });
}

}  // namespace

size_t worker_count() {
  static const size_t count = std::min<size_t>(tbb::info::default_concurrency(), kMostWorkers);
  return count;
}

void parallel_for(size_t count, const std::function<void(size_t)>& task) {
  run_on_workers(
      [&] { tbb::parallel_for(size_t{0}, count, marked(task), tbb::simple_partitioner()); });
}

void in_background(const std::function<void()>& work) {
  static tbb::task_arena arena(static_cast<int>(worker_count()), 1, tbb::task_arena::priority::low);
  arena.execute(marked(work));
}

void on_all_cores(size_t most_workers, const std::function<void()>& work) {
  tbb::task_arena arena(
      static_cast<int>(std::clamp<size_t>(most_workers, 1, tbb::info::default_concurrency())));
  arena.execute(marked(work));
}

void parallel_pipeline(size_t count, size_t in_flight, const std::function<void(size_t)>& start,
                       const std::function<void(size_t)>& finish) {
  size_t next = 0;
  const auto issue = [&](tbb::flow_control& flow) {
    if (next == count) flow.stop();
    return next < count ? next++ : count;
  };
  const auto work = [&](size_t index) {
    marked(start)(index);
    return index;
  };
  const auto stages =
      tbb::make_filter<void, size_t>(tbb::filter_mode::serial_in_order, issue) &
      tbb::make_filter<size_t, size_t>(tbb::filter_mode::parallel, work) &
      tbb::make_filter<size_t, void>(tbb::filter_mode::serial_in_order, marked(finish));
  run_on_workers([&] { tbb::parallel_pipeline(in_flight, stages); });
}

}  // namespace laggard::query
