#include "analysis/survey.h"

#include <algorithm>
#include <optional>

#include "analysis/edges.h"
#include "model/error.h"
#include "query/block_reader.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

constexpr uint64_t kPeriods = 240;
constexpr size_t kMostUnreadable = 16;

// What one block adds. Workers prepare these, so that joining them in order is quick.
struct Piece {
  size_t block = 0;
  std::optional<std::string> complaint;
  Summary summary;
  std::vector<Row> rows;
  std::vector<Load> loads;  // By row, then by the block's regions.
  std::unordered_map<uint32_t, std::vector<double>> excess_ns_of_rank;
  std::vector<SeenStall> stalls;
};

double stalled_ns(std::span<const SeenStall> stalls, uint32_t rank) {
  double sum = 0;
  for (const Stall& stall : stalls) sum += stall.rank == rank ? stall.excess_ns() : 0;
  return sum;
}

// Adds up where the ranks with the most work spent more than the mean.
void note_excess(const query::Block& block, const Tallies& tallies, size_t index, Piece& piece) {
  const auto loads = std::span(piece.loads).last(tallies.regions());
  const auto slowest = tallies.total_work(index).slowest();
  std::array<uint32_t, kSlowest> ranks{};
  std::array<double*, kSlowest + 1> sums{};
  for (size_t i = 0; i < slowest.size(); ++i) {
    ranks[i] = slowest[i].rank;
    sums[i + 1] =
        piece.excess_ns_of_rank.try_emplace(ranks[i], tallies.regions()).first->second.data();
  }
  std::array<double, kMaxRegions> of_others;
  std::fill_n(sums[0] = of_others.data(), tallies.regions(), 0);
  for (size_t region = 0; region < tallies.regions(); ++region) {
    if (block.shape.regions[region].kind != RegionKind::kWork) continue;
    for (const RankValue& entry : tallies.at(index, region).slowest()) {
      size_t place = 0;  // Without a branch, since this sees most of the run's entries.
      for (size_t i = 0; i < slowest.size(); ++i) place += ranks[i] == entry.rank ? i + 1 : 0;
      sums[place][region] += std::max(entry.ns - loads[region].mean_ns, 0.0);
    }
  }
}

void add_row(const query::Block& block, const Tallies& tallies, size_t index, StepRange steps,
             Piece& piece) {
  const uint32_t ranks = block.shape.tiling.ranks;
  Row& row = piece.rows.emplace_back();
  row.steps = steps;
  row.work = Load::of(tallies.total_work(index), ranks);
  for (size_t region = 0; region < tallies.regions(); ++region) {
    const Load& load = piece.loads.emplace_back(Load::of(tallies.at(index, region), ranks));
    row.all_regions_ns += load.mean_ns;
    if (load.max_ns > 0 && block.columns[region] < kMaxRegions) row.ran.set(block.columns[region]);
  }
  const std::span stalls(std::ranges::lower_bound(piece.stalls, steps.first, {}, &Stall::step),
                         std::ranges::lower_bound(piece.stalls, steps.end(), {}, &Stall::step));
  for (const RankValue& entry : tallies.total_work(index).slowest()) {
    const Load steady = {entry.ns - stalled_ns(stalls, entry.rank), row.work.mean_ns};
    row.entries[row.listed++] = {entry.rank, static_cast<float>(steady.over_mean())};
  }
  note_excess(block, tallies, index, piece);
}

Piece read_piece(const query::Trace& trace, size_t index, StepRange steps) {
  const query::Block& block = trace.block(index);
  Piece piece;
  piece.block = index;
  try {
    piece.summary = query::read_summary(trace, index);
  } catch (const Error& error) {
    piece.complaint = error.what();
    return piece;
  }
  for (Stall stall : piece.summary.stalls) {
    if (!allow_for_peers(block, piece.summary, stall)) continue;
    stall.region = block.columns[stall.region];
    piece.stalls.push_back({stall, static_cast<uint32_t>(index)});
  }
  if (const Tallies* tallies = step_tallies(block, piece.summary)) {
    for (size_t row = 0; row < tallies->rows(); ++row) {
      const uint64_t step = block.times[row].step;
      if (steps.contains(step)) add_row(block, *tallies, row, {step, 1}, piece);
    }
    return piece;
  }
  for (size_t row = 0; row < block.shape.windows.size(); ++row) {
    const StepRange window = block.shape.windows[row];
    if (steps.overlaps(window)) add_row(block, piece.summary.windows, row, window, piece);
  }
  return piece;
}

void compare_edges(const query::Trace& trace, Piece& earlier, Piece& later) {
  const query::Block& first = trace.block(earlier.block);
  const query::Block& second = trace.block(later.block);
  for (SeenStall& stall : earlier.stalls) {
    if (stall.step != first.times.back().step) continue;
    stall.after = look_in_lists(stall, Side::kAfter, second, later.summary);
  }
  for (SeenStall& stall : later.stalls) {
    if (stall.step != second.times.front().step) break;
    stall.before = look_in_lists(stall, Side::kBefore, first, earlier.summary);
  }
}

void join(const query::Block& block, const Piece& piece, Survey& survey) {
  const size_t regions = block.columns.size();
  for (size_t i = 0; i < piece.rows.size(); ++i) {
    const Row& row = survey.rows.emplace_back(piece.rows[i]);
    Period& period = *std::ranges::upper_bound(survey.periods, row.steps.first, {},
                                               [](const Period& of) { return of.steps.end(); });
    period.saved_steps += row.steps.count;
    period.work += row.work;
    period.worst_over_mean = std::max(period.worst_over_mean, row.work.over_mean());
    for (size_t region = 0; region < regions; ++region) {
      period.regions[block.columns[region]] += piece.loads[i * regions + region];
    }
  }
  for (const auto& [rank, excess_ns] : piece.excess_ns_of_rank) {
    auto& sums = survey.excess_ns_of_rank.try_emplace(rank, survey.regions.size()).first->second;
    for (size_t region = 0; region < regions; ++region)
      sums[block.columns[region]] += excess_ns[region];
  }
  survey.stalls.insert(survey.stalls.end(), piece.stalls.begin(), piece.stalls.end());
}

// Periods are made of whole windows, so that one without saved steps is a gap.
std::vector<Period> make_periods(const query::Trace& trace, StepRange steps) {
  std::vector<Period> periods;
  const uint64_t length = (steps.count + kPeriods - 1) / kPeriods;
  for (uint64_t first = steps.first; first < steps.end(); first = periods.back().steps.end()) {
    uint64_t end = first + std::min(length, steps.end() - first);
    if (const query::Window& last = trace.windows({end - 1, 1})[0]; last.saved())
      end = last.steps.end();
    Period& period = periods.emplace_back();
    period.steps = {first, end - first};
    period.regions.resize(trace.regions().size());
  }
  return periods;
}

}  // namespace

Row::Listed Row::steady_slowest() const {
  return std::ranges::max(slowest(), {}, &Listed::over_mean);
}

Survey take_survey(const query::Trace& trace, StepRange steps) {
  Survey survey;
  survey.regions.resize(trace.regions().size());
  const auto windows = trace.windows(steps);
  if (windows.empty()) return survey;
  const auto& [first, last] = std::pair(windows.front(), windows.back());
  const uint64_t from =
      first.saved() ? first.steps.first : std::max(first.steps.first, steps.first);
  const uint64_t end = last.saved() ? last.steps.end() : std::min(last.steps.end(), steps.end());
  survey.steps = {from, end - from};
  survey.periods = make_periods(trace, survey.steps);
  survey.rows.reserve(windows.size());

  // One block more on each side, so that a selection's edge changes no verdict on a stall.
  const Range<size_t> blocks = trace.blocks(survey.steps);
  if (blocks.count == 0) return survey;
  const size_t first_block = blocks.first - std::min<size_t>(blocks.first, 1);
  std::optional<Piece> waiting;
  const auto pass_on = [&](std::optional<Piece> next) {
    if (waiting && next) compare_edges(trace, *waiting, *next);
    if (waiting) join(trace.block(waiting->block), *waiting, survey);
    waiting = std::move(next);
  };
  query::parallel_in_order(
      std::min(blocks.end() + 1, trace.block_count()) - first_block,
      [&](size_t i) { return read_piece(trace, first_block + i, survey.steps); },
      [&](size_t, Piece piece) {
        if (!piece.complaint) return pass_on(std::move(piece));
        pass_on(std::nullopt);
        if (!blocks.contains(piece.block)) return;
        if (survey.unreadable.size() == kMostUnreadable) throw Error("{}", *piece.complaint);
        survey.unreadable.push_back({trace.block(piece.block).steps(), *piece.complaint});
      });
  pass_on(std::nullopt);

  for (const Period& period : survey.periods) {
    survey.saved_steps += period.saved_steps;
    survey.work += period.work;
    for (size_t i = 0; i < period.regions.size(); ++i) survey.regions[i] += period.regions[i];
  }
  return survey;
}

bool complain_of_unreadable(const Survey& survey) {
  for (const Unreadable& part : survey.unreadable)
    fmt::print(stderr, "laggard: {}\n", part.complaint);
  return !survey.unreadable.empty();
}

}  // namespace laggard::analysis
