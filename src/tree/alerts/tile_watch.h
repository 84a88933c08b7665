// A leaf's part in alerts: it reads the tile's rows as they become whole, and tells its parent the
// symptoms. Its work is capped, by leaving out steps. Losing it loses no value. One thread.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <optional>

#include "format/alerts.h"
#include "tree/alerts/host_means.h"
#include "tree/alerts/pass_counter.h"
#include "tree/alerts/slow_ranks.h"
#include "tree/alerts/stays.h"
#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

class TileWatch {
 public:
  // Of one of a job's `tiles`.
  TileWatch(RankRange ranks, uint32_t tiles);

  // Takes the steps that have become whole. Call it before any are released.
  void read(const TileBuffer& tile, net::Time roll_call_at);
  // One of those. `tick` is its length, or zero if it is one of the program's steps.
  void take_step(uint64_t step, net::Time tick, std::span<const RowRun> runs,
                 std::span<const HeardProcess> processes);
  // A rank counts as heard if it was in touch at `roll_call_at`.
  wire::Symptoms symptoms(std::span<const HeardProcess> processes, const format::Alerts& alerts,
                          net::Time now, net::Time roll_call_at);

 private:
  // The shares of the work, by the key of each region.
  using Mix = std::map<uint32_t, double>;

  // Spans in which the ranks work in the same regions. A set-up's or a checkpoint's imbalance is
  // its own, and must not be held against that of the main loop.
  struct Phase {
    uint32_t key = 0;
    Mix mix;
    SlowRanks slow_ranks;
    SlowRanks slow_hosts;
    std::vector<float> typical_work{};  // In its latest spans.
    bool is_new = true;
    bool is_recovering = false;  // A slowdown has ended since its last span.
  };

  bool can_afford(uint64_t step, net::Time length, size_t regions);
  void close_span(std::span<const HeardProcess> processes);
  Phase& phase_of(std::span<const float> parts, std::span<const HeardProcess> processes);
  void note(const SlowRanks::Finding& finding, std::span<const HeardProcess> processes);
  wire::TileWork work() const;
  void start_span();
  net::Time usual_step() const;

  RankRange ranks_;
  uint32_t tiles_;
  Schedule schedule_;
  uint64_t next_step_ = 0;
  net::Time elapsed_{};     // The sum of the lengths of all steps so far.
  net::Time paid_until_{};  // On that scale: when the steps that were read have been paid for.
  std::deque<net::Time> latest_steps_;

  Stays stays_;
  std::map<uint32_t, PassCounter> samples_;  // Of a few ranks, by place.
  Passes passes_;

  Span span_;  // In the making, like the next four.
  net::Time ticks_read_{};
  uint32_t steps_read_ = 0;
  std::vector<uint32_t> rows_read_;  // By rank.
  std::vector<int64_t> sums_;        // For each place in the ranks' tables, a value for each rank.

  uint64_t spans_judged_ = 0;
  HostMeans hosts_;
  std::list<Phase> phases_;  // The latest first.
  struct Found {
    wire::Slowdown slowdown;
    std::vector<uint32_t> places;
    net::Time begin{};
    net::Time last_seen{};
  };
  std::optional<Found> found_;       // Until it is over.
  std::vector<uint32_t> recovered_;  // The leaders of alerts that the root has yet to end.
};

}  // namespace laggard::tree
