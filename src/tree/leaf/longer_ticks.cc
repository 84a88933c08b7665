// The part of a leaf that follows the root to longer ticks. The ends of those are ends of the
// shorter ones, so it adds up the rows that it has, and no agent sends them again.

#include <algorithm>

#include "tree/leaf/row_sum.h"
#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

// What the roll says of ranks is told again, since that is in the schedule's terms too.
TileRanks TileRanks::with_longer_ticks(const Plan& plan, const Schedule& next) const {
  TileRanks longer(ranks_, plan, next);
  for (size_t place = 0; place < processes_.size(); ++place) {
    const HeardProcess& before = processes_[place];
    const bool runs = before.state == wire::Rows::RUNNING;
    if (!before.host || before.listed == HeardProcess::Listed::kGone ||
        !(runs || (before.end && before.end->has_ns() && !before.cuts_step)))
      continue;
    HeardProcess& process = longer.processes_[place] = before;
    process.listed = HeardProcess::Listed::kNot;
    process.next_step = longer.released_;
    process.sealed_until = process.sealed_steps = 0;
    process.offer.reset();
    process.recorded =
        runs ? next.steps_at(schedule_.mark_of(before.recorded))
             : next.steps_of_ended({before.end->own_steps(), before.end->ns()}, true, true);
    // The tick that has its end may hold none of its time, and then it has no row there.
    if (!runs && before.recorded > schedule_.first_step) {
      const uint64_t through_last_row =
          before.recorded <= next.first_step
              ? next.first_step
              : next.steps_at(schedule_.mark_of(before.recorded - 1)) + 1;
      process.recorded = std::min(process.recorded, through_last_row);
    }
    if (!runs) process.unseen_until = longer.ticks_through(unseen_until_ns(*before.end));
    process.has_exact_end &= process.recorded >= next.first_step;
    process.lacks.clear();
    if (!before.observation) continue;
    auto observation = std::make_shared<wire::Observation>(*before.observation);
    observation->clear_intervals();
    process.observation = std::move(observation);
  }
  longer.may_drop_ = may_drop_;
  longer.agents_ = agents_;
  for (auto& [rank, news] : longer.agents_) {
    if (news.end_step != kNever && news.end_step > next.first_step)
      news.end_step = next.steps_at(schedule_.mark_of(news.end_step)) + 1;
  }
  return longer;
}

std::optional<TileBuffer> TileBuffer::with_longer_ticks(const Plan& plan,
                                                        const Schedule& longer) const {
  const Schedule& shorter = lives_.schedule();
  if (!adds_up_to(shorter, longer) || released() > longer.first_step) return std::nullopt;
  TileBuffer tile(ranks(), plan, longer);
  tile.lives_ = lives_.with_longer_ticks(plan, longer);
  const auto short_step = [&](uint64_t step) {
    return step == longer.first_step ? step : shorter.steps_at(longer.mark_of(step));
  };
  for (uint64_t step = tile.released(); step < tile.released() + tile.credit_steps_; ++step) {
    const uint64_t first = short_step(step);
    if (!tile.add_up(step, *this, {first, short_step(step + 1) - first})) break;
  }
  return tile;
}

// A rank that lacks one of the rows is asked for this tick and all later ones again. It may have
// cut a piece that was too long for the short ticks.
bool TileBuffer::add_up(uint64_t step, const TileBuffer& shorter, StepRange short_steps) {
  std::string rows;
  std::vector<size_t> starts;
  std::vector<uint32_t> places;
  std::vector<int64_t> ns;
  for (uint32_t place = 0; place < ranks().count; ++place) {
    const HeardProcess& before = shorter.lives_.processes()[place];
    const HeardProcess& process = lives_.processes()[place];
    const uint64_t end =
        before.end ? std::min(short_steps.end(), before.recorded) : short_steps.end();
    if (process.next_step != step || step >= process.recorded || before.next_step < end) continue;
    RowSum sum;
    uint64_t next = short_steps.first;
    for (; next < end && shorter.slot(next, place).slab; ++next) {
      const RowHeader header = shorter.slot(next, place).read(ns);
      sum.add(header, ns);
    }
    if (next != end || sum.passes_limit()) continue;
    starts.push_back(rows.size());
    places.push_back(place);
    sum.append_to(rows, step);
  }

  std::string slabs;
  for (size_t first = 0; first < starts.size(); first += kSlabRows) {
    const size_t count = std::min<size_t>(kSlabRows, starts.size() - first);
    append_slab(rows, std::span(starts).subspan(first, count), slabs);
  }
  const Parcel& parcel = parcels_.emplace_back(
      Parcel{std::make_shared<const std::string>(std::move(slabs)), step + 1});
  auto place = places.begin();
  for (std::string_view rest = *parcel.data; const std::optional<Slab> slab = Slab::take(rest);) {
    for (uint32_t row = 0; row < slab->rows(); ++row, ++place) {
      slots_[slot_of(step) + *place] = {*slab, row};
      lives_.note_row(*place);
    }
  }
  return !places.empty();
}

}  // namespace laggard::tree
