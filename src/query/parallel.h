// Spreads a query over the cores that this process may use. Callable from any thread: all callers
// share one set of workers. A task's exception stops the rest and is thrown to the caller.
#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <optional>
#include <type_traits>
#include <vector>

namespace laggard::query {

// The cores of the affinity mask, up to a limit: each worker keeps over 10 MB for decoding.
size_t worker_count();

// For a forked child. If its parent had started workers, their locks may be held for ever, so its
// loops then run on the calling thread.
void forgo_inherited_workers();

// Calls `task` once for each index below `count`, in any order.
void parallel_for(size_t count, const std::function<void(size_t)>& task);

// What `produce` gives for each index below `count`.
template <typename Produce>
auto parallel_map(size_t count, Produce produce) {
  std::vector<std::invoke_result_t<Produce, size_t>> results(count);
  static_assert(!std::is_same_v<decltype(results), std::vector<bool>>);
  parallel_for(count, [&](size_t index) { results[index] = produce(index); });
  return results;
}

// Runs `work`, whose loops get the workers only while no other caller wants them.
void in_background(const std::function<void()>& work);

// Runs `work`, whose loops get all cores, but at most `most_workers`.
void on_all_cores(size_t most_workers, const std::function<void()>& work);

// Calls `start` for several indexes at once, and `finish` for one at a time in rising order. Index
// i + `in_flight` starts only after index i has finished.
void parallel_pipeline(size_t count, size_t in_flight, const std::function<void(size_t)>& start,
                       const std::function<void(size_t)>& finish);

// Calls `produce(index)` in parallel and `consume(index, result)` one at a time in rising order.
// At most `in_flight` results exist at once.
template <typename Produce, typename Consume>
void parallel_in_order(size_t count, Produce produce, Consume consume,
                       size_t in_flight = 2 * worker_count()) {
  std::vector<std::optional<std::invoke_result_t<Produce, size_t>>> results(in_flight);
  parallel_pipeline(
      count, in_flight, [&](size_t index) { results[index % in_flight].emplace(produce(index)); },
      [&](size_t index) {
        auto& result = results[index % in_flight];
        consume(index, std::move(*result));
        result.reset();
      });
}

}  // namespace laggard::query
