// A model of a job whose ranks work and then wait for each other, under the watch of the product's
// own leaves and root, without a network between them. They speak when the tree would. One thread.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "tree/alerts/lookout.h"
#include "tree/alerts/tile_watch.h"
#include "tree/run_settings.h"

namespace laggard::tree {

class WatchedJob {
 public:
  enum Place : uint32_t {
    kAdvect,
    kSolve,
    kRegrid,
    kSetUp,
    kCheckpoint,
    kHalo,  // This and the rest are waits.
    kAllreduce,
    kBarrier,
    kPlaces
  };
  static const char* name_of(Place place);

  struct Shape {
    uint32_t ranks = 8;
    uint32_t ranks_a_host = 4;
    bool by_clock = false;
    RunSettings settings{};
  };
  explicit WatchedJob(const Shape& shape);

  // Each rank works for its seconds, and then waits for the last. Ends early at `until`.
  void meet(Place work, Place wait, std::span<const float> seconds,
            net::Time until = net::kNoDeadline);
  void end_step();

  net::Time now() const { return now_; }
  static net::Time time_of(int64_t unix_ms);
  // All that were ever raised.
  const format::Alerts& alerts() const { return alerts_; }

  // Changes what an agent says of a rank, just before each wave.
  std::function<void(uint32_t rank, HeardProcess&)> tamper;

 private:
  void end_row(net::Time tick);
  void wave();
  net::Time tick_at(net::Time time) const;
  std::span<const HeardProcess> processes_of(size_t tile) const;

  const Shape shape_;
  const Tiling tiling_;
  std::vector<HeardProcess> processes_;
  std::vector<TileWatch> tiles_;
  Lookout lookout_;
  format::Alerts alerts_;

  net::Time now_{};
  net::Time row_began_at_{};
  uint64_t rows_ = 0;
  struct Row {
    RowHeader header;
    std::array<int64_t, kPlaces> ns;
  };
  std::vector<Row> open_rows_;  // By rank.
};

}  // namespace laggard::tree
