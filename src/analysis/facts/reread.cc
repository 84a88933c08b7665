#include "analysis/facts/reread.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <set>

#include "analysis/sample/replay.h"
#include "query/attempts.h"
#include "query/parallel.h"
#include "query/progress.h"
#include "query/step_shares.h"

namespace laggard::analysis {
namespace {

// However large they are, a question is answered from so many blocks of the usual length.
constexpr size_t kLeastBlocks = 4;
// And from so many times more if it needs only their levels, which take a tenth of the time.
constexpr size_t kLevelsPerValues = 2;
// The ranks' totals are from the levels of at most so many values, which take a core a second or
// two. Each list that goes with them counts as the second number.
constexpr double kMostLevels = 8e9;
constexpr double kLevelsLikeList = 8000;
// A few ranks in question are those that decoding keeps best, so each takes only this share as much
// of what the decoded values lack as another rank does.
constexpr float kShareOfNamed = 0.2F;
// With fewer runs of a region in a block, a stall would be its rank's usual time.
constexpr size_t kLeastRuns = 7;

using Line = std::vector<float>;  // By rank.

// One question's part of one block.
struct Sheet {
  size_t question = 0;
  std::vector<uint32_t> moments = {};
  size_t first_place = 0;  // Of those among all that are read for the question.
  std::vector<Line> lines = {};
  Line totals = {};  // Over all of its moments, if it has no lines.
  Line signs = {};   // By rank: its weight in the difference between the means of the two sides.
  Readings readings = {};
  std::vector<Detail> details = {};
};

// Absent ranks are no evidence, while there is any other.
std::vector<uint32_t> witnesses(const query::Trace& trace, const Moment& moment,
                                const std::vector<uint32_t>& ranks) {
  if (trace.presence().all_stay()) return ranks;
  std::vector<uint32_t> running = present(trace, moment.steps.first, ranks);
  return running.empty() ? ranks : running;
}

// Gives the slowest ranks their exact times, and all together their exact sum.
void correct(const query::Trace& trace, const query::BlockReader& reader, const Moment& moment,
             const Question& question, Line& line) {
  const Tallies& tallies = reader.summary().finest();
  const auto tally = [&](size_t column) -> const Tally& {
    return reader.tally(tallies, moment.tally_row, column);
  };
  Line shares = mapped(line, [](float ns) { return ns > 0 ? 1.0F : 0; });
  for (const uint32_t rank : witnesses(trace, moment, question.peers)) shares[rank] = 1;
  const float own_share =
      std::clamp(1.0F * question.ranks.size() / (question.peers.size() + 1), kShareOfNamed, 1.0F);
  for (const uint32_t rank : witnesses(trace, moment, question.ranks)) shares[rank] = own_share;
  const bool is_one = question.columns.size() == 1;
  if (is_one || question.columns == work_columns(trace)) {
    const std::span<const RankValue> slowest =
        (is_one ? tally(question.columns[0]) : tallies.total_work(moment.tally_row)).slowest();
    for (float& ns : line) ns = slowest.empty() ? 0 : std::min<float>(ns, slowest.back().ns);
    for (const RankValue& entry : slowest) {
      line[entry.rank] = entry.ns;
      shares[entry.rank] = 0;
    }
  }
  const double lack_ns =
      sum_of(question.columns, [&](size_t of) { return tally(of).sum_ns; }) - sum(line);
  const auto each_ns = static_cast<float>(lack_ns / std::max(sum(shares), 1.0));
  for (size_t rank = 0; rank < line.size(); ++rank)
    line[rank] = std::max(line[rank] + shares[rank] * each_ns, 0.0F) / moment.steps.count;
}

void note_rises(const Question& question, Sheet& sheet) {
  const std::vector<uint32_t>& ranks = question.ranks.empty() ? question.peers : question.ranks;
  const auto few = thinned<uint32_t>(question.peers, kFewRanks);
  const std::vector<Line> leads = query::parallel_map(sheet.lines.size(), [&](size_t i) {
    const auto middle_ns = static_cast<float>(median(gather(sheet.lines[i], few)));
    return mapped(gather(sheet.lines[i], ranks), [&](float ns) { return ns - middle_ns; });
  });
  const auto runs = filtered(indexes(leads.size()), [&](size_t i) {
    return sheet.readings[i].ns + sheet.readings[i].peers_ns > 0;
  });
  auto calm = mapped(thinned<size_t>(runs, kFewestPlanes), [&](size_t i) { return leads[i]; });
  const Line usual =
      runs.size() < kLeastRuns ? Line(ranks.size()) : medians_across(calm, kBorneOut);
  query::parallel_for(leads.size(), [&](size_t i) {
    const Line rises = mapped(indexes(ranks.size()), [&](size_t of) {
      return std::max(leads[i][of] - std::max(usual[of], 0.0F), 0.0F);
    });
    sheet.details[i].rise_ns = largest(rises);
    sheet.details[i].some_rises_ns = thinned<float>(rises, kFewRanks);
  });
}

// Whether the exact lists have the slowest of the ranks that it asks about.
bool levels_can_answer(const query::Trace& trace, const Question& question) {
  return question.asks_only_for_totals && question.peers.size() == trace.ranks() &&
         (question.columns.size() == 1 || question.columns == work_columns(trace));
}

class BlockRereader {
 public:
  BlockRereader(const query::Trace& trace, const Series& series,
                std::span<const Question> questions, const Sample* decoded, size_t block)
      : trace_(trace),
        series_(series),
        questions_(questions),
        decoded_(decoded),
        reader_(trace, block) {}

  void fill(std::vector<Sheet>& sheets) {
    std::vector<Sheet*> by_values;
    for (Sheet& sheet : sheets) {
      if (takes_levels(sheet)) {
        fill_from_levels(sheet);
        continue;
      }
      prepare(*by_values.emplace_back(&sheet));
      is_decoded(sheet) ? copy_from_sample(sheet) : ask_for(sheet);
    }
    part_.columns = {columns_.begin(), columns_.end()};
    query::parallel_for(part_.planes.any() ? trace_.tiling().tiles() : 0, [&](size_t tile) {
      query::decode_finest(reader_, tile, part_,
                           [&](size_t row, size_t column, std::span<const int64_t> ns) {
                             for (const auto& [sheet, place] : places_.at(row))
                               add(*sheet, place, column, tile * trace_.tiling().tile_ranks, ns);
                           });
    });
    for (Sheet* sheet : by_values) {
      query::parallel_for(sheet->moments.size(), [&](size_t place) { finish(*sheet, place); });
      if (const Question& question = questions_[sheet->question]; question.asks_for_rises)
        note_rises(question, *sheet);
    }
  }

 private:
  bool takes_levels(const Sheet& sheet) const {
    return decoded_ != nullptr && levels_can_answer(trace_, questions_[sheet.question]) &&
           sheet.moments.size() == reader_.summary().finest().planes();
  }

  // The series has each step's slowest rank and mean.
  void fill_from_levels(Sheet& sheet) const {
    const std::vector<size_t>& columns = questions_[sheet.question].columns;
    sheet.totals.resize(trace_.ranks());
    query::parallel_for(trace_.tiling().tiles(), [&](size_t tile) {
      const std::span own = std::span(sheet.totals).subspan(tile * trace_.tiling().tile_ranks);
      reader_.decode_sums(tile, {columns}, true,
                          [&](size_t, std::span<const int64_t> ns, double) { add_line(ns, own); });
    });
    for (float& ns : sheet.totals) ns *= static_cast<float>(reader_.block().shape.saved_steps());
    for (const uint32_t index : sheet.moments) {
      const Moment& moment = series_.moments[index];
      const auto steps = static_cast<double>(moment.steps.count);
      const Load load = columns.size() == 1 ? series_.load_of(index, columns[0]) : moment.work;
      sheet.readings.push_back({index, steps, 0, load.mean_ns / steps, unit_of(series_, moment)});
      sheet.details.push_back({load.imbalance_ns() / steps});
    }
  }

  bool is_decoded(const Sheet& sheet) const {
    return decoded_ != nullptr && questions_[sheet.question].lead_columns.empty() &&
           std::ranges::all_of(sheet.moments, [&](uint32_t of) {
             return decoded_->moment_of(decoded_->plane_for(of)) == of;
           });
  }

  void copy_from_sample(Sheet& sheet) const {
    for (size_t place = 0; const uint32_t moment : sheet.moments) {
      const auto steps = static_cast<float>(series_.moments[moment].steps.count);
      for (const size_t column : questions_[sheet.question].columns)
        add_line(decoded_->line(decoded_->plane_for(moment), column), sheet.lines[place], steps);
      ++place;
    }
  }

  void prepare(Sheet& sheet) const {
    const Question& question = questions_[sheet.question];
    const size_t count = sheet.moments.size();
    sheet.lines = query::parallel_map(count, [&](size_t) { return Line(trace_.ranks()); });
    sheet.readings.resize(count);
    sheet.details.assign(count, {.leads_ns = std::vector<double>(question.lead_columns.size())});
  }

  void ask_for(Sheet& sheet) {
    const Question& question = questions_[sheet.question];
    sheet.signs.resize(trace_.ranks());
    for (const auto& [side, sign] : {std::pair(&question.ranks, 1.0F), {&question.peers, -1.0F}}) {
      const auto ranks = witnesses(trace_, series_.moments[sheet.moments.back()], *side);
      for (const uint32_t rank : ranks) sheet.signs[rank] = sign / ranks.size();
    }
    columns_.insert(question.columns.begin(), question.columns.end());
    columns_.insert(question.lead_columns.begin(), question.lead_columns.end());
    for (const size_t place : indexes(sheet.moments.size())) {
      const uint32_t row = series_.moments[sheet.moments[place]].tally_row;
      part_.planes.set(row);
      places_.at(row).emplace_back(&sheet, place);
    }
  }

  void add(Sheet& sheet, size_t place, size_t column, size_t first_rank,
           std::span<const int64_t> ns) {
    const Question& question = questions_[sheet.question];
    if (std::ranges::binary_search(question.columns, column))
      add_line(ns, std::span(sheet.lines[place]).subspan(first_rank));
    const auto lead = std::ranges::lower_bound(question.lead_columns, column);
    if (lead == question.lead_columns.end() || *lead != column) return;
    thread_local Line values;
    values.assign(ns.size(), 0);
    add_line(ns, values);
    const double lead_ns = dot(values, std::span(sheet.signs).subspan(first_rank));
    const std::scoped_lock lock(mutex_);
    sheet.details[place].leads_ns[lead - question.lead_columns.begin()] += lead_ns;
  }

  void finish(Sheet& sheet, size_t place) const {
    const Question& question = questions_[sheet.question];
    const Moment& moment = series_.moments[sheet.moments[place]];
    Line& line = sheet.lines[place];
    correct(trace_, reader_, moment, question, line);
    Line both = gather(line, witnesses(trace_, moment, question.ranks));
    const Line peers = gather(line, witnesses(trace_, moment, question.peers));
    const auto steps = static_cast<double>(moment.steps.count);
    sheet.readings[place] = {sheet.moments[place], steps, mean(both), mean(peers),
                             unit_of(series_, moment)};
    append(both, peers);
    Detail& detail = sheet.details[place];
    detail.top_ns = largest(both) - mean(both);
    for (double& ns : detail.leads_ns) ns /= steps;
  }

  const query::Trace& trace_;
  const Series& series_;
  std::span<const Question> questions_;
  const Sample* decoded_;
  const query::BlockReader reader_;
  query::TileSelection part_ = {{}, {}};
  std::set<size_t> columns_;
  std::array<std::vector<std::pair<Sheet*, size_t>>, kMaxBlockWindows> places_;  // By row.
  std::mutex mutex_;
};

std::map<uint32_t, std::vector<uint32_t>> by_block(const Series& series,
                                                   std::span<const uint32_t> moments) {
  std::map<uint32_t, std::vector<uint32_t>> blocks;
  for (const uint32_t moment : moments) blocks[series.moments[moment].block].push_back(moment);
  return blocks;
}

// Whether an excerpt has left any out between the first and the last of these.
bool lacks_blocks(const query::Trace& trace, const Series& series,
                  std::span<const uint32_t> blocks) {
  return series.is_excerpt && !blocks.empty() &&
         !std::ranges::all_of(indexes(blocks.front(), blocks.back()),
                              [&](size_t of) { return series.has_block(trace, of); });
}

// `count` moments are read for it in all.
void take_in(const Sheet& sheet, size_t count, Evidence& evidence) {
  const auto sums_of = [&](size_t place) -> Line& {
    return evidence.quarters_ns.at(4 * (sheet.first_place + place) / count);
  };
  add_line(sheet.totals, sums_of(0));
  for (const size_t place : indexes(sheet.lines.size()))
    add_line(sheet.lines[place], sums_of(place), static_cast<float>(sheet.readings[place].steps));
  append(evidence.readings, sheet.readings);
  append(evidence.details, sheet.details);
}

// The moments lie in one block.
void add_block(const query::Trace& trace, const Series& series, std::span<const uint32_t> moments,
               RankTotals& sums) {
  const query::BlockReader reader(trace, series.moments[moments[0]].block);
  query::TileSelection part = {query::Selection::all(trace).columns, {}};
  for (const uint32_t moment : moments) part.planes.set(series.moments[moment].window_row);
  const bool has_all = part.planes.count() == reader.block().shape.windows.size();
  query::parallel_for(trace.tiling().tiles(), [&](size_t tile) {
    reader.decode_sums(
        tile, part, has_all, [&](size_t column, std::span<const int64_t> line, double times) {
          const bool is_work = trace.regions()[column].kind == RegionKind::kWork;
          double* const into =
              &(is_work ? sums.work_ns : sums.other_ns)[tile * trace.tiling().tile_ranks];
          for (size_t i = 0; i < line.size(); ++i) into[i] += times * line[i];
        });
  });
}

}  // namespace

std::vector<float> Evidence::totals_ns(size_t first_quarter, size_t quarters) const {
  std::vector<float> totals(quarters_ns[0].size());
  for (const Line& sums : std::span(quarters_ns).subspan(first_quarter, quarters))
    std::ranges::transform(totals, sums, totals.begin(), std::plus{});
  return totals;
}

std::vector<Evidence> reread(const query::Trace& trace, Series& series,
                             std::span<const Question> questions, const Effort& effort,
                             const Sample* decoded) {
  const size_t affordable = std::max(
      affordable_blocks(trace, series, effort.measured_values, kLeastBlocks), kFewestBlocks);
  std::vector<Evidence> found(questions.size());
  std::vector<size_t> counts(questions.size());
  std::map<uint32_t, std::vector<Sheet>> sheets;  // By block.
  for (const size_t i : indexes(questions.size())) {
    const auto own = by_block(series, questions[i].moments);
    auto blocks = mapped(own, [](const auto& of) { return of.first; });
    const bool by_levels = decoded != nullptr && levels_can_answer(trace, questions[i]);
    const size_t most_blocks = affordable * (by_levels ? kLevelsPerValues : 1);
    found[i].is_whole = blocks.size() <= most_blocks && !lacks_blocks(trace, series, blocks);
    if (blocks.size() > most_blocks && !questions[i].telling_moments.empty())
      blocks = mapped(by_block(series, questions[i].telling_moments),
                      [](const auto& of) { return of.first; });
    found[i].quarters_ns.fill(Line(own.empty() ? 0 : trace.ranks()));
    for (const uint32_t block : thinned<uint32_t>(blocks, most_blocks)) {
      sheets[block].push_back({i, own.at(block), counts[i]});
      counts[i] += own.at(block).size();
    }
  }
  const auto blocks = mapped(sheets, [](const auto& of) { return of.first; });
  query::Attempts attempts;
  query::Progress progress("Measuring the findings", blocks.size());
  query::parallel_in_order(
      blocks.size(),
      [&](size_t i) {
        std::vector<Sheet> own = sheets.at(blocks[i]);
        const auto fill = [&] {
          BlockRereader(trace, series, questions, decoded, blocks[i]).fill(own);
        };
        return attempts.run(fill, blocks[i]) ? std::move(own) : std::vector<Sheet>();
      },
      [&](size_t, const std::vector<Sheet>& filled) {
        for (const Sheet& of : filled) take_in(of, counts[of.question], found[of.question]);
        progress.advance();
      },
      query::worker_count() / trace.tiling().tiles() + 2);
  for (const auto& [block, problem] : attempts.problems) {
    series.unreadable.push_back({trace.block(block).steps(), problem});
    for (const Sheet& of : sheets.at(block)) found[of.question].is_whole = false;
  }
  return found;
}

RankTotals totals_by_rank(const query::Trace& trace, const Series& series) {
  const auto own = by_block(series, all_but({}, series.moments.size()));
  const auto all = mapped(own, [](const auto& of) { return of.first; });
  const double block_values = static_cast<double>(series.moments.size() * series.regions.size()) /
                              static_cast<double>(std::max<size_t>(all.size(), 1)) *
                              (trace.ranks() + kLevelsLikeList);
  const auto blocks = thinned<uint32_t>(
      all, std::max(static_cast<size_t>(kMostLevels / block_values), kLeastBlocks));
  const RankTotals none = {std::vector<double>(trace.ranks()), std::vector<double>(trace.ranks())};
  query::Attempts attempts;
  const auto add_up = [&](size_t i) {
    RankTotals sums = none;
    attempts.run([&] { add_block(trace, series, own.at(blocks[i]), sums); }, blocks[i]);
    return sums;
  };
  RankTotals totals = none;
  query::parallel_in_order(blocks.size(), add_up, [&](size_t, const RankTotals& sums) {
    for (const auto side : {&RankTotals::work_ns, &RankTotals::other_ns})
      std::ranges::transform(totals.*side, sums.*side, (totals.*side).begin(), std::plus{});
  });
  if (blocks.size() == all.size()) return totals;
  const auto recorded_ns = [&](uint32_t block) {
    return sum_of(own.at(block), [&](uint32_t of) { return series.moments[of].recorded_ns; });
  };
  const double times = sum_of(all, recorded_ns) / std::max(sum_of(blocks, recorded_ns), 1.0);
  for (const auto side : {&RankTotals::work_ns, &RankTotals::other_ns}) {
    for (double& ns : totals.*side) ns *= times;
  }
  return totals;
}

std::vector<uint32_t> moments_in(const Series& series, std::span<const StepRange> steps) {
  std::vector<uint32_t> moments;
  for (const StepRange some : steps) {
    for (size_t i = series.moment_from(some.first);
         i < series.moments.size() && series.moments[i].steps.first < some.end(); ++i) {
      if (moments.empty() || moments.back() < i) moments.push_back(i);
    }
  }
  return moments;
}

}  // namespace laggard::analysis
