#include "tree/leaf/tile_buffer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "model/endings.h"
#include "tree/wire/row_packing.h"
#include "tree/wire/squeezed_slabs.h"

namespace laggard::tree {
namespace {

// Each row's Lack, which is kDamaged if a value is impossible, and kOverLimit if one stands for a
// sum past the limit.
std::array<int64_t, kSlabRows> lacks_of(Slab slab) {
  std::array<int64_t, kSlabRows> lacks, values;  // NOLINT(*-member-init): filled as far as used.
  slab.field(Field::kLack).copy_to(std::span(lacks).first(slab.rows()));
  for (size_t region = 0; region < slab.regions(); ++region) {
    const Column column = slab.values(region);
    if (std::cmp_less_equal(8 * column.width, std::bit_width(uint64_t{kMaxStepNs}))) continue;
    column.copy_to(std::span(values).first(slab.rows()));
    for (size_t row = 0; row < slab.rows(); ++row) {
      if (values[row] < 0 || values[row] > kMaxStepNs + 1) {
        lacks[row] = static_cast<int>(Lack::kDamaged);
      } else if (values[row] > kMaxStepNs && lacks[row] == static_cast<int>(Lack::kNone)) {
        lacks[row] = static_cast<int>(Lack::kOverLimit);
      }
    }
  }
  return lacks;
}

// Such a row keeps its times, and the census leaves those counts out.
bool only_counts_pass_limit(Slab slab, uint32_t row, const RegionTable& table) {
  bool some_pass = false;
  for (size_t place = 0; place < slab.regions(); ++place) {
    if (slab.values(place).at(row) <= kMaxStepNs) continue;
    if (place >= table.size() || !table[place].is_count()) return false;
    some_pass = true;
  }
  return some_pass;
}

// Zero for a row without values.
int64_t age_at_row(Slab slab, uint32_t row, const HeardProcess& process) {
  const auto end_ns = static_cast<uint64_t>(slab.field(Field::kEndUnixNs).at(row));
  const uint64_t age_ns = end_ns - process.opened_unix_ns;
  return age_ns <= kLongestLifeNs ? static_cast<int64_t>(age_ns) : 0;
}

}  // namespace

TileBuffer::TileBuffer(RankRange ranks, const Plan& plan, const Schedule& schedule)
    : lives_(ranks, plan, schedule),
      credit_steps_(plan.credit_steps()),
      lead_steps_(plan.lead_steps()),
      slots_(credit_steps_ * ranks.count) {}

void TileBuffer::take(wire::Rows rows, net::Time now, wire::Credit& credit) {
  if (schedule_of(rows.schedule()) != lives_.schedule()) return;
  const auto senders = lives_.hear(rows, now);
  drop_voided_rows();
  if (!senders) return;
  take_rows(rows, *senders);
  for (const HeardProcess* process : *senders) {
    if (process && process->listed == HeardProcess::Listed::kGone)
      credit.add_gone(credit.next_steps_size());
    credit.add_next_steps(process ? process->next_step : kNever);
  }
}

void TileBuffer::take_roll(const format::Roll& roll) {
  lives_.take_roll(roll);
  drop_voided_rows();
}

void TileBuffer::drop_voided_rows() {
  for (const uint32_t place : lives_.take_voided()) {
    for (uint64_t step = 0; step < credit_steps_; ++step) slots_[slot_of(step) + place] = {};
  }
}

void TileBuffer::take_rows(wire::Rows& rows, std::span<HeardProcess* const> senders) {
  if (rows.squeezed()) rows.set_slabs(unsqueeze_slabs(rows.slabs()));
  Parcel parcel{std::make_shared<const std::string>(std::move(*rows.mutable_slabs()))};
  RowOrder order(rows);
  for (std::string_view rest = *parcel.data; const std::optional<Slab> slab = Slab::take(rest);) {
    const std::array<int64_t, kSlabRows> lacks = lacks_of(*slab);
    const Column regions = slab->field(Field::kRegions);
    for (uint32_t row = 0, end = slab->rows(); row < end; ++row) {
      const std::optional<RowOrder::Place> place = order.next();
      HeardProcess* const process = place ? senders[place->batch] : nullptr;
      if (!process || place->step != process->next_step) continue;
      if (place->step >= released() + credit_steps_)
        widen_credit(std::min(2 * credit_steps_, lead_steps_));
      if (place->step >= released() + credit_steps_) continue;
      ++process->next_step;
      if (process->next_step == process->recorded && !lives_.schedule().by_clock()) {
        if (const int64_t age_ns = age_at_row(*slab, row, *process)) process->age_ns = age_ns;
      }
      // The roll has spoken for it, and the block must not depend on whether this came.
      if (process->listed != HeardProcess::Listed::kNot && place->step >= process->recorded)
        continue;
      auto lack = static_cast<Lack>(lacks[row]);
      if (lack == Lack::kOverLimit && process->table &&
          only_counts_pass_limit(*slab, row, *process->table))
        lack = Lack::kNone;
      if (lack == Lack::kNone && process->table &&
          static_cast<uint64_t>(regions.at(row)) <= process->table->size()) {
        slots_[slot_of(place->step) + (process - lives_.processes().data())] = {*slab, row};
        parcel.end_step = std::max(parcel.end_step, process->next_step);
      } else if (lack != Lack::kDropped) {
        process->lacks[place->step] = lack == Lack::kNone ? Lack::kDamaged : lack;
      }
    }
  }
  if (parcel.end_step != 0) parcels_.push_back(std::move(parcel));
}

void TileBuffer::widen_credit(uint64_t steps) {
  if (steps <= credit_steps_) return;
  const uint64_t old_steps = std::exchange(credit_steps_, steps);
  const auto old_slots = std::exchange(slots_, std::vector<Slot>(steps * ranks().count));
  for (uint64_t ahead = 0; ahead < old_steps; ++ahead) {
    const uint64_t step = released() + ahead;
    std::copy_n(&old_slots[step % old_steps * ranks().count], ranks().count,
                &slots_[slot_of(step)]);
  }
}

void TileBuffer::release(uint64_t step) {
  if (step <= released()) return;
  for (uint64_t old = released(); old < std::min(step, released() + credit_steps_); ++old) {
    std::fill_n(&slots_[slot_of(old)], ranks().count, Slot{});
  }
  lives_.release(step);
  std::erase_if(parcels_, [&](const Parcel& parcel) { return parcel.end_step <= step; });
}

StepRange TileBuffer::held_steps() const {
  uint64_t end = released();
  for (const HeardProcess& process : lives_.processes()) end = std::max(end, process.end_of_rows());
  return {released(), end - released()};
}

RowHeader TileBuffer::Slot::read(std::vector<int64_t>& ns) const {
  ns.assign(slab.field(Field::kRegions).at(row), 0);
  for (size_t region = 0; region < std::min<size_t>(ns.size(), slab.regions()); ++region)
    ns[region] = slab.values(region).at(row);
  RowHeader header{};
  header.label = slab.field(Field::kLabel).at(row);
  header.end_unix_ns = slab.field(Field::kEndUnixNs).at(row);
  header.wall_ns = slab.field(Field::kWallNs).at(row);
  header.unbalanced = slab.field(Field::kUnbalanced).at(row);
  return header;
}

std::vector<RowRun> TileBuffer::runs_of(uint64_t step) const {
  std::vector<RowRun> runs;
  const Slot* const slots = &slots_[slot_of(step)];
  for (uint32_t first = 0, end = 0; first < ranks().count; first = end) {
    const auto [slab, row] = slots[first];
    while (end < ranks().count && slots[end].slab == slab &&
           (!slab || slots[end].row == row + (end - first))) {
      ++end;
    }
    runs.push_back({{first, end - first}, slab, row});
  }
  return runs;
}

std::optional<TileView> TileBuffer::view(StepRange steps) const {
  const bool is_held = steps.first >= released() && steps.first <= kNever &&
                       steps.count <= kMaxWideBlockSteps &&
                       steps.first - released() + steps.count <= credit_steps_;
  if (steps.count > 0 && !is_held) return std::nullopt;
  const std::span<const HeardProcess> processes = lives_.processes();
  TileView view{.ranks = ranks(),
                .steps = steps,
                .processes = {processes.begin(), processes.end()},
                .runs = {},
                .storage = {}};
  for (uint64_t step = steps.first; step < steps.end(); ++step) view.runs.push_back(runs_of(step));
  for (const Parcel& parcel : parcels_) view.storage.push_back(parcel.data);
  return view;
}

}  // namespace laggard::tree
