#include "query/parallel.h"

#include <oneapi/tbb/info.h>
#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/parallel_pipeline.h>
#include <oneapi/tbb/task_arena.h>

#include <atomic>
#include <memory>
#include <utility>

namespace laggard::query {
namespace {

constexpr size_t kMostWorkers = 12;

thread_local bool is_in_arena = false;
std::atomic<bool> has_started_workers = false;
std::atomic<bool> has_lost_workers = false;

// Says whether they can be used, and notes that they are.
bool engage_workers() {
  has_started_workers = true;
  return !has_lost_workers;
}

// The same function, which marks a thread while it works in an arena, so that the loops which it
// starts stay there.
template <typename... Arguments>
auto marked(const std::function<void(Arguments...)>& function) {
  return [&function](Arguments... arguments) {
    const bool was_in_arena = std::exchange(is_in_arena, true);
    const std::unique_ptr<const bool, void (*)(const bool*)> restore(
        &was_in_arena, [](const bool* was) { is_in_arena = *was; });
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

void forgo_inherited_workers() { has_lost_workers = has_started_workers.load(); }

void parallel_for(size_t count, const std::function<void(size_t)>& task) {
  if (!engage_workers()) {
    for (size_t index = 0; index < count; ++index) task(index);
    return;
  }
  run_on_workers(
      [&] { tbb::parallel_for(size_t{0}, count, marked(task), tbb::simple_partitioner()); });
}

void in_background(const std::function<void()>& work) {
  if (!engage_workers()) return work();
  static tbb::task_arena arena(static_cast<int>(worker_count()), 1, tbb::task_arena::priority::low);
  arena.execute(marked(work));
}

void on_all_cores(size_t most_workers, const std::function<void()>& work) {
  if (!engage_workers()) return work();
  tbb::task_arena arena(
      static_cast<int>(std::clamp<size_t>(most_workers, 1, tbb::info::default_concurrency())));
  arena.execute(marked(work));
}

void parallel_pipeline(size_t count, size_t in_flight, const std::function<void(size_t)>& start,
                       const std::function<void(size_t)>& finish) {
  if (!engage_workers()) {
    return parallel_for(count, [&](size_t index) {
      start(index);
      finish(index);
    });
  }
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
