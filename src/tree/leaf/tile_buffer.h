// A tile's unsettled rows, as they came off the wire. Each has one (rank, step) slot, so a
// resend changes nothing. One thread; a TileView may go to another.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tree/leaf/tile_ranks.h"
#include "tree/wire/slab.h"

namespace laggard::tree {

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
  net::Time taken_at{};  // For telling which agents are silent.

  std::span<const RowRun> runs_of(uint64_t step) const { return runs[step - steps.first]; }
};

class TileBuffer {
 public:
  struct Slot {
    // Returns the row without its step, and puts its values into `ns`.
    RowHeader read(std::vector<int64_t>& ns) const;

    Slab slab;  // None if there is no row.
    uint32_t row = 0;
  };

  TileBuffer(RankRange ranks, const Plan& plan) : TileBuffer(ranks, plan, plan.schedule()) {}
  TileBuffer(RankRange ranks, const Plan& plan, const Schedule& schedule);

  // Whether its rows are of any use under `plan`.
  bool suits(const Plan& plan) const { return lives_.schedule() == plan.schedule(); }
  // Its rows added up to `longer` ticks. Empty unless those are made of whole ones of its own.
  std::optional<TileBuffer> with_longer_ticks(const Plan& plan, const Schedule& longer) const;
  // It never narrows, so that no row has to be asked for again.
  void widen_credit(uint64_t steps);

  // Keeps the rows that are next for their ranks, and says what each rank should send now.
  void take(wire::Rows rows, net::Time now, wire::Credit& credit);
  void release(uint64_t step);
  // As in TileRanks.
  void admit_only(const wire::Opening& opening) { lives_.admit_only(opening); }
  void take_roll(const format::Roll& roll);
  void recall_last_words(std::span<const HeardProcess> before) { lives_.recall_last_words(before); }
  void note_sealed(uint32_t place) { lives_.note_sealed(place); }

  const TileRanks& lives() const { return lives_; }
  RankRange ranks() const { return lives_.ranks(); }
  uint64_t released() const { return lives_.released(); }
  // Those for which some rank has a row here.
  StepRange held_steps() const;
  // Of a step that is held.
  const Slot& slot(uint64_t step, uint32_t place) const { return slots_[slot_of(step) + place]; }
  bool takes_step(uint64_t step) const { return step < released() + credit_steps_; }
  // They cover all ranks. The step must be unsettled, and within the credit.
  std::vector<RowRun> runs_of(uint64_t step) const;
  // Empty unless `steps` is none, or a block's worth within the credit.
  std::optional<TileView> view(StepRange steps) const;

 private:
  struct Parcel {
    std::shared_ptr<const std::string> data;
    uint64_t end_step = 0;
  };

  // `senders` has each batch's process, or null.
  void take_rows(wire::Rows& rows, std::span<HeardProcess* const> senders);
  void drop_voided_rows();
  // Makes the rows of `step` from those of shorter ticks. Returns whether any rank got one.
  bool add_up(uint64_t step, const TileBuffer& shorter, StepRange short_steps);
  size_t slot_of(uint64_t step) const { return step % credit_steps_ * ranks().count; }

  TileRanks lives_;
  uint64_t credit_steps_;
  uint64_t lead_steps_;  // The credit widens up to this as rows come.
  std::vector<Slot> slots_;
  std::deque<Parcel> parcels_;
};

}  // namespace laggard::tree
