#include "tree/schedule/block_lengths.h"

#include <algorithm>
#include <utility>

#include "format/budget.h"

namespace laggard::tree {
namespace {

// What an aggregator may take for its tiles. The rest of a gigabyte is for all else.
constexpr uint64_t kMostBytes = 900'000'000;
// A leaf holds a block of rows, and up to this much of each row of the next.
constexpr uint64_t kBytesOfLaterRow = 160;
constexpr uint64_t kSlotBytes = 64;
// While it codes a tile, it takes twice the rows again, and this much for each.
constexpr uint64_t kCodingBytes = 250;
constexpr uint64_t kTilesAtOnce = 4;
// Lengths are multiples of this, so that a pace that wavers seldom changes them.
constexpr uint32_t kLengthUnit = 32;
// The news of a block's last row must come before its time is up.
constexpr double kShareOfTime = 0.9;
// Long blocks save less than the rest, so a run that needs them goes on with them.
constexpr double kShareOfPace = 0.7;

uint32_t length_within(uint64_t steps) {
  return std::clamp<uint64_t>(steps / kLengthUnit * kLengthUnit, kBlockSteps, kMaxBlockWindows);
}

uint32_t length_lasting(net::Time time, net::Time step_time) {
  return length_within(static_cast<uint64_t>(kShareOfTime * time / step_time));
}

}  // namespace

uint32_t AggregatorLoad::most_steps() const {
  const uint64_t held = row_bytes + std::min(row_bytes, kBytesOfLaterRow) + kSlotBytes;
  const uint64_t coding = 2 * row_bytes + kCodingBytes;
  return length_within(kMostBytes / tile_ranks /
                       (tiles * held + std::min<uint64_t>(tiles, kTilesAtOnce) * coding));
}

AggregatorLoad load_under(const wire::Plan& plan, size_t aggregators) {
  const size_t present = std::max<size_t>(aggregators - plan.absent_size(), 1);
  const size_t tiles = Tiling{plan.ranks(), plan.tile_ranks()}.tiles();
  return {static_cast<uint32_t>((tiles + present - 1) / present),
          std::min(plan.ranks(), plan.tile_ranks())};
}

bool is_short_of_budget(const format::Header& header, const format::Ledger& ledger) {
  return ledger.noise_scale() > 0 ||
         (ledger.next_step() > 0 && static_cast<double>(ledger.bytes_before()) >=
                                        kShareOfPace * format::paced_bytes(header, ledger));
}

BlockLengths::BlockLengths(const RunSettings& settings)
    : settings_(settings),
      longest_(settings.block_steps == 0 ? kBlockSteps
                                         : std::min(settings.block_steps, kBlockSteps)),
      steps_(longest_) {}

uint32_t BlockLengths::wanted(const Facts& facts) const {
  if (settings_.block_steps != 0)
    return std::min(settings_.block_steps, std::max(facts.steps_for_rings, kBlockSteps));
  const uint32_t for_rings = length_within(facts.steps_for_rings);
  if (facts.step_time == net::Time::zero())
    return facts.is_short_of_budget && settings_.no_clock ? for_rings : kBlockSteps;
  const net::Time limit = std::chrono::seconds(settings_.block_seconds);
  return std::min(for_rings,
                  length_lasting(facts.is_short_of_budget ? limit : std::min(limit, kLongBlockTime),
                                 facts.step_time));
}

void BlockLengths::review(Facts facts) {
  const bool is_ours_to_choose =
      settings_.block_steps == 0 && facts.ranks >= settings_.least_ranks_for_long_blocks;
  if (!is_ours_to_choose && settings_.block_steps <= kBlockSteps) return;
  if (facts.is_by_clock || (facts.has_late_rows && is_ours_to_choose)) {
    steps_ = longest_ = kBlockSteps;
    is_long_for_its_pace_ = false;
    regrids_ = {};
    chosen_by_.reset();
    return;
  }
  if (const uint64_t bytes = facts.load.row_bytes; bytes != 0)
    least_row_bytes_ = least_row_bytes_ == 0 ? bytes : std::min(least_row_bytes_, bytes);
  if (chosen_by_ && chosen_by_->settled == facts.settled) {
    if (facts.load.tiles <= chosen_by_->load.tiles) return;
    chosen_by_->load.tiles = facts.load.tiles;
  } else if (least_row_bytes_ != 0 || chosen_by_) {
    facts.load.row_bytes =
        least_row_bytes_ != 0 ? std::exchange(least_row_bytes_, 0) : chosen_by_->load.row_bytes;
    chosen_by_ = facts;
  } else {
    return;
  }

  const uint32_t for_memory = chosen_by_->load.most_steps();
  longest_ = std::min(wanted(*chosen_by_), for_memory);
  steps_ = regrids_.steps_to_last(facts.settled, longest_);
  is_long_for_its_pace_ = is_ours_to_choose && longest_ > kBlockSteps && !facts.is_short_of_budget;
  // Each change of the room is a new plan, so it is made once for all later blocks.
  if (longest_ > kBlockSteps || room_ != 0) room_ = for_memory;
}

}  // namespace laggard::tree
