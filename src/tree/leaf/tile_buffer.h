// A leaf's unsettled rows, as they came off the wire. Each has one (rank, step) slot, so a resend
// changes nothing. One thread; a TileView may go to another.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/block_shape.h"
#include "net/node.h"
#include "tree/timing.h"
#include "tree/wire/plan.h"
#include "tree/wire/slab.h"

namespace laggard::tree {

using RegionTable = std::vector<Region>;

// What a leaf knows about one process.
struct HeardProcess {
  uint64_t next_step = 0;  // Earlier steps have a row here, were dropped, or are settled.
  uint64_t recorded = 0;
  uint64_t dropped_until = 0;
  wire::Rows::State state = wire::Rows::RUNNING;
  bool stopped = false;
  bool agent_leaves = false;
  bool has_tail = false;
  std::optional<format::Life::End> ending;
  bool is_cut_short = false;  // Its last row is of a tick in which it died.
  uint32_t open_region = UINT32_MAX;
  uint64_t open_for_ms = 0;
  uint32_t table_digest = 0;  // As it was last sent.
  std::shared_ptr<const RegionTable> table;
  std::shared_ptr<const std::string> host;  // Null until it has been heard of.
  int64_t opened_unix_ns = 0;               // Zero if its ring cannot be read.
  std::optional<int64_t> opened_ns;         // On the run's clock.
  uint32_t ring_rows = 0;                   // Of the smallest ring on its host, as last heard.
  // If the ledger says that it has departed, or is leaving. One such rank stands for all those that
  // are listed with it.
  std::optional<uint64_t> departed_launch;
  bool is_recalled = false;  // As leaving. Its agent would know better.
  net::Time heard_at{};
  std::shared_ptr<const wire::Observation> observation;  // With all unsettled intervals.
  Lack unreadable = Lack::kNone;
  std::map<uint64_t, Lack> lacks;  // By step, for rows that came without values.

  const wire::Observation& observed() const {
    return observation ? *observation : wire::Observation::default_instance();
  }
  uint64_t share_of_launch() const { return departed_launch.value_or(opened_unix_ns); }
  bool is_in_touch(net::Time now) const {
    return host && !is_recalled && now - heard_at <= kSilence;
  }
  bool owes_rows() const { return state == wire::Rows::RUNNING || next_step < recorded; }
  // Whether nothing more can come of it from `step` on. One that died or has a tail may still have
  // ticks.
  bool has_departed_by(uint64_t step) const {
    return state != wire::Rows::RUNNING && unreadable == Lack::kNone &&
           recorded + (state == wire::Rows::DIED || has_tail ? 1 : 0) <= step;
  }
  // Whether it has ended, but its rows may reach past `step`.
  bool is_leaving_at(uint64_t step) const {
    return (ending || is_recalled) && !has_departed_by(step);
  }
  // Why it has no row for `step`. UNKNOWN if it had finished, so that its values are zero.
  format::Gap::Cause why_no_row(uint64_t step) const;
};

// A digest of the rings that the rows come from. Those of neighbouring tiles add up.
uint64_t launch_of(std::span<const HeardProcess> processes);

// Neighbouring ranks whose rows of one step lie side by side in one slab, or that have none.
struct RowRun {
  RankRange places;  // In the tile.
  Slab slab;
  uint32_t first_row = 0;

  Column values(size_t region) const { return slab ? slab.values(region) : Column{}; }
};

// Some steps of a tile, frozen.
struct TileView {
  RankRange ranks;
  StepRange steps;
  std::vector<HeardProcess> processes;
  std::vector<std::vector<RowRun>> runs;  // Each step's cover all ranks. Already checked.
  std::vector<std::shared_ptr<const std::string>> storage;

  std::span<const RowRun> runs_of(uint64_t step) const { return runs[step - steps.first]; }
};

class TileBuffer {
 public:
  TileBuffer(RankRange ranks, const Plan& plan);

  // Whether its rows are of any use under `plan`.
  bool suits(const Plan& plan) const { return schedule_ == plan.schedule(); }
  // Keeps all rows, since their agent may have gone.
  void set_credit(uint64_t steps);

  // Keeps the rows that are next for their ranks, and says what each rank should send now. A
  // stopping agent cannot wait for more credit, so `spare_bytes` are for its ended processes.
  void take(wire::Rows rows, net::Time now, wire::Credit& credit, size_t spare_bytes = 0);
  void release(uint64_t step);
  // From now on, rings that were opened at other times have no rank here.
  void admit_only(const wire::Opening& opening) { opening_ = opening; }
  // These ranks' rows are all settled, so their agents may never speak again.
  void take_departed(const format::Departed& departed);
  // Unless their agent is heard, these ranks owe rows only up to their end.
  void take_leaving(const format::Leaving& leaving);

  wire::Progress progress(net::Time now) const;
  RankRange ranks() const { return ranks_; }
  uint64_t released() const { return released_; }
  bool may_drop() const { return may_drop_; }
  std::span<const HeardProcess> processes() const { return processes_; }
  // Empty unless `steps` is a block's worth within the credit.
  std::optional<TileView> view(StepRange steps) const;

 private:
  struct Parcel {
    std::shared_ptr<const std::string> data;
    uint64_t end_step = 0;
  };
  struct AgentNews {
    wire::Pace pace;
    wire::OwnTime own_time;
    net::Time heard_at;
    uint64_t end_step = 0;  // Once the steps below are settled, its last word says nothing more.
  };
  struct Slot {
    Slab slab;  // None if there is no row.
    uint32_t row = 0;
  };

  // Null if the rank is not this tile's, or belongs to another ring.
  HeardProcess* claim(const wire::Rows::Batch& batch,
                      const std::shared_ptr<const std::string>& host);
  void forget(HeardProcess& process) const;
  bool is_stranger(int64_t opened_unix_ns) const;
  // `senders` has each batch's process, or null.
  void take_rows(wire::Rows& rows, std::span<HeardProcess* const> senders, bool takes_all);
  void put(uint64_t step, uint32_t place, Slot slot);
  size_t bytes_past_credit() const;
  std::shared_ptr<const RegionTable> table_for(const std::string& bytes);
  size_t slot_of(uint64_t step) const { return step % credit_steps_ * ranks_.count; }

  RankRange ranks_;
  Schedule schedule_;
  uint64_t credit_steps_;
  uint64_t released_;
  std::vector<HeardProcess> processes_;
  std::vector<Slot> slots_;
  std::map<std::pair<uint64_t, uint32_t>, Slot> past_credit_;  // By step and place.
  std::deque<Parcel> parcels_;
  std::map<std::string, std::shared_ptr<const RegionTable>> tables_;
  std::map<uint32_t, AgentNews> agents_;  // By each one's first rank here.
  std::optional<wire::Opening> opening_;
  uint64_t most_departed_ = 0;  // That a ledger has listed.
  bool may_drop_ = false;
  uint64_t flush_through_ = 0;
  int64_t flush_asked_ns_ = 0;
};

}  // namespace laggard::tree
