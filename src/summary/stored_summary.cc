// The stored form, which docs/spec/summary-format.md describes. Writing and reading are the same
// code. Whatever follows from the rest, such as the sum of total work, is worked out and not
// stored.
#include <algorithm>
#include <memory>
#include <numeric>

#include "model/time_unit.h"
#include "summary/list_coder.h"
#include "summary/stalls.h"
#include "summary/summary.h"

namespace laggard {
namespace {

__int128 listed_sum(const Tally& tally) {
  __int128 sum = 0;
  for (const RankValue& entry : tally.slowest()) sum += entry.ns;
  return sum;
}

// What a tally of some steps would be over `next_steps` if all steps were alike. Empty if they
// cannot have been.
std::optional<Tally> continued(Tally tally, uint64_t steps, uint64_t next_steps) {
  if (tally.sum_ns % steps != 0) return std::nullopt;
  tally.sum_ns = tally.sum_ns / steps * next_steps;
  for (RankValue& entry : tally.entries) {
    const __int128 next = __int128{entry.ns} / steps * next_steps;
    if (entry.ns % steps != 0 || next > kMaxTallyNs) return std::nullopt;
    entry.ns = static_cast<int64_t>(next);
  }
  return tally;
}

// One region's tallies, or those of total work.
struct Column {
  int64_t unit_ns = 1;      // Divides all its listed values, as a coarse timer's tick does.
  int64_t sum_unit_ns = 1;  // Divides that and its sums. The recorder rounds small values less.
  bool huge = false;        // Its sums may pass 64 bits.
  uint8_t empty_history = 0;
  std::array<BitModel, 8> empty;
  ListCoder lists;
  // The sum of the unlisted values is expected to stay, or else to move with the list's last value.
  bool started = false;
  uint64_t rest = 0;
  uint64_t floor = 0;
  std::array<Scale, 2> rest_scales;
};

template <typename Coder>
class SummaryCoder {
 public:
  SummaryCoder(const BlockShape& shape, Coder& coder)
      : shape_(shape),
        coder_(coder),
        listed_(std::min(shape.tiling.ranks, kSlowest)),
        models_(shape.tiling.ranks) {}

  void code(Summary& summary) {
    code_tallies(summary.steps, nullptr);
    code_tallies(summary.windows, summary.steps.planes() > 0 ? &summary.steps : nullptr);
    code_stalls(summary.stalls, shape_.widened() ? summary.steps : summary.windows);
    // Version 1 did not say, but filled its room before it dropped any.
    summary.stalls_dropped = shape_.codec_version == 1
                                 ? summary.stalls.size() >= summary.most_stalls
                                 : coder_.bits(summary.stalls_dropped, 1) != 0;
    if (summary.counts.steps.planes() > 0) code_counts(summary.counts.steps, shape_.single_steps());
    code_counts(summary.counts.windows, shape_.windows);
  }

 private:
  // `steps`, if given, are those inside these windows, and fix their sums. They are all that
  // there is to say about a window of one step, though version 1 repeats its lists.
  void code_tallies(Tallies& tallies, const Tallies* steps) {
    if (tallies.planes() == 0) return;
    std::vector<Column> columns(tallies.regions() + 1);
    for (size_t i = 0; i < columns.size(); ++i) code_column_head(tallies, i, columns[i]);
    size_t step_plane = 0;
    for (size_t plane = 0; plane < tallies.planes(); ++plane) {
      const size_t step_end = steps != nullptr ? step_plane + shape_.windows[plane].count : 0;
      if (step_end == step_plane + 1 && shape_.codec_version > 1) {
        std::copy_n(&steps->at(step_plane++, 0), columns.size(), &tallies.at(plane, 0));
        continue;
      }
      __int128 work_ns = 0;
      for (size_t region = 0; region < tallies.regions(); ++region) {
        Tally& tally = tallies.at(plane, region);
        if (steps != nullptr) tally.sum_ns = 0;
        for (size_t i = step_plane; i < step_end; ++i) tally.sum_ns += steps->at(i, region).sum_ns;
        code_tally(columns[region], tally, steps != nullptr);
        if (shape_.regions[region].kind == RegionKind::kWork) work_ns += tally.sum_ns;
      }
      step_plane = step_end;
      tallies.total_work(plane).sum_ns = work_ns;
      if (listed_ == shape_.tiling.ranks) {
        add_up_work(tallies, plane);
      } else {
        code_tally(columns.back(), tallies.total_work(plane), true);
      }
    }
  }

  // Between regrids each tally follows from the one before, even in windows of different widths.
  void code_counts(Tallies& tallies, std::span<const StepRange> planes) {
    for (size_t count = 0; count < tallies.regions(); ++count) {
      Column column;
      code_column_head(tallies, count, column);
      BitModel goes_on;
      code_tally(column, tallies.at(0, count), false);
      for (size_t plane = 1; plane < tallies.planes(); ++plane) {
        Tally& tally = tallies.at(plane, count);
        const std::optional<Tally> steady =
            continued(tallies.at(plane - 1, count), planes[plane - 1].count, planes[plane].count);
        if (steady && coder_.bit(goes_on, tally == *steady)) {
          tally = *steady;
        } else {
          code_tally(column, tally, false);
        }
      }
    }
  }

  void code_column_head(const Tallies& tallies, size_t index, Column& column) {
    int64_t unit = 0, sum_unit = 0;
    for (size_t plane = 0; Coder::kWrites && plane < tallies.planes(); ++plane) {
      const Tally& tally = tallies.at(plane, index);
      column.huge |= tally.sum_ns >> 63 != 0;
      if (unit == 1) continue;
      sum_unit = std::gcd(sum_unit, static_cast<int64_t>(tally.sum_ns & INT64_MAX));
      for (const RankValue& entry : tally.slowest()) unit = std::gcd(unit, entry.ns);
    }
    column.huge = coder_.bit(huge_, column.huge);
    if (column.huge) return;
    sum_unit = std::gcd(sum_unit, unit);
    // Any other divisor of a few values is chance, and not worth its bytes.
    if (unit != 0 && unit != unit_within(unit)) unit = sum_unit;
    if (coder_.bit(new_unit_, unit != 0 && (unit != last_unit_ || sum_unit != last_sum_unit_)))
      code_units(unit, sum_unit);
    column.unit_ns = last_unit_;
    column.sum_unit_ns = last_sum_unit_;
  }

  // Since format 5, a zero says that the lists have a multiple of the sums' unit.
  void code_units(uint64_t unit, uint64_t sum_unit) {
    uint64_t finer = code_number(coder_, unit_, unit == sum_unit ? unit : 0), times = 1;
    if (finer == 0) {
      finer = code_number(coder_, unit_, sum_unit);
      times = code_number(coder_, unit_, Coder::kWrites ? unit / sum_unit : 0);
    }
    require_sound(finer >= 1 && times >= 1 && finer <= kMaxTallyNs / times);
    last_sum_unit_ = static_cast<int64_t>(finer);
    last_unit_ = static_cast<int64_t>(finer * times);
  }

  void code_tally(Column& column, Tally& tally, bool sum_known) {
    tally.listed = listed_;
    bool empty = tally.sum_ns == 0;
    if (!sum_known) {
      empty = coder_.bit(column.empty[column.empty_history & 7], empty);
      column.empty_history = static_cast<uint8_t>(column.empty_history << 1 | empty);
    }
    if (empty) {
      for (uint32_t rank = 0; rank < listed_; ++rank) tally.entries[rank] = {rank, 0};
      return;
    }
    column.lists.code(coder_, models_, column.unit_ns, std::span(tally.entries).first(listed_));
    if (!sum_known) tally.sum_ns = listed_sum(tally) + code_rest(column, tally);
  }

  __int128 code_rest(Column& column, const Tally& tally) {
    const uint64_t unlisted = shape_.tiling.ranks - listed_;
    const int64_t floor_ns = tally.slowest().back().ns;
    if (unlisted == 0 || floor_ns == 0) return 0;
    const __int128 given =
        Coder::kWrites ? (tally.sum_ns - listed_sum(tally)) / column.sum_unit_ns : 0;
    const uint64_t floor = floor_ns / column.sum_unit_ns;
    auto rest = static_cast<uint64_t>(given);
    if (column.started) {
      const std::array expected = {column.rest, column.rest + (floor - column.floor) * unlisted};
      auto& scales = column.rest_scales;
      const bool moves = scales[1].mean() < scales[0].mean();
      rest = expected[moves] +
             code_difference(coder_, rest_, rest - expected[moves], scales[moves].shift());
      for (size_t i = 0; i < 2; ++i) scales[i].update(size_of(rest - expected[i]));
    } else {
      rest = code_number(coder_, first_rest_, rest, width_of(floor) + width_of(unlisted) - 1);
      column.rest_scales.fill(Scale(rest >> 10));
    }
    column.started = true;
    column.rest = rest;
    column.floor = floor;
    const __int128 high = column.huge ? coder_.bits(static_cast<uint64_t>(given >> 64), 20) : 0;
    const __int128 coded = high << 64 | rest;
    require_sound(coded <= __int128{floor} * unlisted);
    return coded * column.sum_unit_ns;
  }

  // With ten ranks or fewer the regions' lists hold every value.
  void add_up_work(Tallies& tallies, size_t plane) const {
    Tally& work = tallies.total_work(plane);
    work.listed = listed_;
    for (uint32_t rank = 0; rank < listed_; ++rank) work.entries[rank] = {rank, 0};
    for (size_t region = 0; region < tallies.regions(); ++region) {
      if (shape_.regions[region].kind != RegionKind::kWork) continue;
      for (const RankValue& entry : tallies.at(plane, region).slowest()) {
        require_sound((work.entries[entry.rank].ns += entry.ns) <= kMaxTallyNs);
      }
    }
    std::ranges::sort(std::span(work.entries).first(listed_), slower);
  }

  // `steps` has no planes if the block keeps no lists for its steps.
  void code_stalls(std::vector<Stall>& stalls, const Tallies& steps) {
    const size_t most = most_stored_stalls(shape_);
    size_t next = 0;
    size_t plane = 0;
    for (const StepRange& window : shape_.windows) {
      for (uint64_t step = window.first; step < window.end(); ++step, ++plane) {
        const size_t first = next;
        while (coder_.bit(more_stalls_[std::min<size_t>(next - first, 3)],
                          next < stalls.size() && stalls[next].step == step)) {
          require_sound(next < most);
          if (!Coder::kWrites) stalls.push_back({.step = step});
          const Stall before = next > 0 ? stalls[next - 1] : Stall{};
          code_stall(stalls[next], before, steps.planes() > 0 ? &steps.at(plane, 0) : nullptr);
          require_sound(next == first || in_order(before, stalls[next]));
          ++next;
        }
      }
    }
  }

  // Within a step. Version 1 has one stall for a rank, and later ones one for each of its regions.
  bool in_order(const Stall& a, const Stall& b) const {
    return a.rank < b.rank || (shape_.codec_version > 1 && a.rank == b.rank && a.region < b.region);
  }

  // `tallies` are those of its step, if kept. Most stalls are in them.
  void code_stall(Stall& stall, const Stall& before, const Tally* tallies) {
    if (coder_.bit(other_region_, stall.region != before.region)) {
      require_sound(!shape_.regions.empty());
      stall.region = coder_.bits(stall.region, width_of(shape_.regions.size() - 1));
    } else {
      stall.region = before.region;
    }
    require_sound(stall.region < shape_.regions.size());

    const auto list = tallies ? tallies[stall.region].slowest() : std::span<const RankValue>();
    size_t place = std::ranges::find(list, RankValue{stall.rank, stall.ns}) - list.begin();
    if (!list.empty() && coder_.bit(stall_listed_, place < list.size())) {
      place = code_number(coder_, stall_place_, place);
      require_sound(place < list.size());
      stall.rank = list[place].rank;
      stall.ns = list[place].ns;
    } else {
      const bool follows = coder_.bit(next_rank_, stall.rank == before.rank + 1);
      stall.rank =
          follows ? before.rank + 1 : coder_.bits(stall.rank, width_of(shape_.tiling.ranks - 1));
      const uint64_t ns = code_number(coder_, stall_ns_, stall.ns, stall_scale_.shift());
      stall_scale_.update(ns);
      require_sound(stall.rank < shape_.tiling.ranks && ns <= kMaxStepNs);
      stall.ns = static_cast<int64_t>(ns);
    }

    const uint32_t top = estimate_code(stall.ns);
    const uint64_t below = code_number(coder_, usual_, top - estimate_code(stall.usual_ns), 5);
    const uint64_t elsewhere = code_number(coder_, elsewhere_, estimate_code(stall.elsewhere_ns));
    require_sound(below <= top && elsewhere <= estimate_code(kMaxStepNs * kMaxRegions));
    stall.usual_ns = estimate_of(top - below);
    stall.elsewhere_ns = estimate_of(elsewhere);
  }

  const BlockShape& shape_;
  Coder& coder_;
  uint32_t listed_;
  ListModels models_;

  BitModel huge_;
  BitModel new_unit_;
  NumberModel unit_;
  int64_t last_unit_ = 1;
  int64_t last_sum_unit_ = 1;
  NumberModel first_rest_;
  SignedModel rest_;

  std::array<BitModel, 4> more_stalls_;
  BitModel other_region_;
  BitModel stall_listed_;
  BitModel next_rank_;
  NumberModel stall_place_;
  NumberModel stall_ns_;
  Scale stall_scale_;
  NumberModel usual_;
  NumberModel elsewhere_;
};

// Sums that are added up from others are coded apart from their lists, so they could disagree.
void require_sums_fit_lists(const Tallies& tallies, uint32_t ranks) {
  for (size_t plane = 0; plane < tallies.planes(); ++plane) {
    for (size_t region = 0; region <= tallies.regions(); ++region) {
      const Tally& tally = tallies.at(plane, region);
      require_sound(tally.max_ns() <= tally.sum_ns &&
                    tally.sum_ns <= __int128{tally.max_ns()} * ranks);
    }
  }
}

}  // namespace

std::string encode_summary(const BlockShape& shape, const Summary& summary) {
  Writer writer;
  Summary copy = summary;  // The coder writes back what it codes.
  SummaryCoder(shape, writer).code(copy);
  return std::move(writer).finish();
}

Summary decode_summary(const BlockShape& shape, std::string_view bytes) {
  Reader reader(bytes);
  Summary summary;
  summary.windows = Tallies(shape.windows.size(), shape.regions.size());
  if (shape.widened() && shape.step_lists) {
    summary.steps = Tallies(shape.saved_steps(), shape.regions.size());
  }
  if (const size_t counts = shape.counts.size(); counts > 0) {
    summary.counts.windows = Tallies(shape.windows.size(), counts);
    if (summary.steps.planes() > 0) summary.counts.steps = Tallies(shape.saved_steps(), counts);
  }
  summary.most_stalls = stall_limit(shape);
  SummaryCoder(shape, reader).code(summary);
  require_sound(reader.finished());
  for (const Tallies* tallies :
       {&summary.windows, &summary.steps, &summary.counts.windows, &summary.counts.steps})
    require_sums_fit_lists(*tallies, shape.tiling.ranks);
  return summary;
}

}  // namespace laggard
