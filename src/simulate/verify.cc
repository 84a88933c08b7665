#include "simulate/verify.h"

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "model/error.h"
#include "model/text.h"
#include "model/vectorised.h"
#include "query/block_reader.h"
#include "query/parallel.h"
#include "query/step_shares.h"
#include "query/verify.h"

namespace laggard::simulate {
namespace {

constexpr size_t kMostDecodedBytes = size_t{1} << 30;
// Enough that workers need not wait while one of them opens a block.
constexpr size_t kMostTilesInFlight = 128;

using Line = std::span<const int64_t>;

// What a tile adds to the checks that need the whole block.
struct TileFindings {
  std::vector<uint64_t> sums;  // Modulo 2^64, for each tally in the order of checking.
  std::vector<const Tally*> tallies;
  double worst_error = 0;
};

struct LineFacts {
  uint64_t sum = 0;
  int64_t max = 0;
  int64_t error = 0;  // The largest.
};

LAGGARD_VECTORISED LineFacts facts_of(Line line, const int64_t* decoded) {
  uint64_t sum = 0;
  int64_t max = 0;
  int64_t error = 0;
  for (size_t i = 0; i < line.size(); ++i) {
    const int64_t ns = line[i];
    const int64_t off = std::abs(ns - decoded[i]);
    sum += ns;
    max = ns > max ? ns : max;
    error = off > error ? off : error;
  }
  return {sum, max, error};
}

LAGGARD_VECTORISED int64_t count_from(Line line, int64_t least) {
  int64_t count = 0;
  for (const int64_t ns : line) count += ns >= least ? 1 : 0;
  return count;
}

LAGGARD_VECTORISED void add_line(Line line, int64_t* __restrict into) {
  for (size_t i = 0; i < line.size(); ++i) into[i] += line[i];
}

bool is_slower(RankValue a, RankValue b) {
  return a.ns > b.ns || (a.ns == b.ns && a.rank < b.rank);
}

class TileCheck {
 public:
  TileCheck(const Source& source, const query::BlockReader& reader, uint32_t tile)
      : source_(source),
        reader_(reader),
        shape_(reader.block().shape),
        regions_(shape_.regions.size()),
        tile_(tile),
        ranks_(shape_.tiling.ranks_of({0, tile})),
        total_work_(ranks_.count) {}

  TileFindings run() && {
    if (shape_.work_steps) decode_work_steps();
    thread_local Grid decoded;
    reader_.decode_tile(tile_, decoded);
    for (size_t plane = 0; plane < shape_.windows.size(); ++plane) {
      const int64_t window_max = max_of(reader_.summary().windows, plane);
      read_window(shape_.windows[plane], [&](size_t region, Line truth) {
        check_line(truth, region < regions_ ? decoded.line(plane, region) : Line(),
                   reader_.summary().windows.at(plane, region), window_max, region);
      });
    }
    const Grid counts = reader_.decode_counts(tile_);
    for (size_t count = 0; count < shape_.counts.size(); ++count) check_count(count, counts);
    return std::move(findings_);
  }

 private:
  // A count's number as a "region" comes after that of total work.
  void check_count(size_t count, const Grid& decoded) {
    const CountTallies& tallies = reader_.summary().counts;
    const size_t region = regions_ + 1 + count;
    std::vector<int64_t> line(ranks_.count);
    for (size_t plane = 0, step_plane = 0; const StepRange window : shape_.windows) {
      std::vector<int64_t> sums(ranks_.count);
      for (uint64_t step = window.first; step < window.end(); ++step) {
        steps_ = {step, 1};
        source_.read_count(count, step, ranks_, line);
        add_line(line, sums.data());
        if (shape_.widened() && shape_.step_lists)
          check_line(line, {}, tallies.steps.at(step_plane++, count), 0, region);
      }
      steps_ = window;
      const Tally& tally = tallies.windows.at(plane, count);
      check_line(sums, decoded.line(plane++, count), tally, tally.max_ns(), region);
    }
  }

  void decode_work_steps() {
    query::TileSelection work;
    for (size_t region = 0; region < regions_; ++region) {
      if (shape_.regions[region].kind == RegionKind::kWork) work.columns.push_back(region);
    }
    work_steps_.reshape(shape_.saved_steps(), regions_, ranks_);
    query::decode_steps(reader_, tile_, work, [&](size_t step, size_t region, Line ns) {
      std::ranges::copy(ns, work_steps_.line(step, region).begin());
    });
  }

  // These two give the true line of each region, and then that of total work as one more.
  void read_step(uint64_t step, const Source::TakeLine& take) {
    steps_ = {step, 1};
    const bool has_lists = shape_.widened() && shape_.step_lists;
    const auto pass_on = [&](size_t region, Line truth) {
      if (has_lists) {
        const Tallies& tallies = reader_.summary().steps;
        const bool stored = region < regions_ && reader_.block().has_steps_of(region);
        check_line(truth, stored ? work_steps_.line(step_plane_, region) : Line(),
                   tallies.at(step_plane_, region), stored ? max_of(tallies, step_plane_) : 0,
                   region, shape_.step_ppm);
      }
      take(region, truth);
    };
    std::ranges::fill(total_work_, 0);
    source_.read_lines(step, ranks_, [&](size_t region, Line truth) {
      if (shape_.regions[region].kind == RegionKind::kWork) add_line(truth, total_work_.data());
      pass_on(region, truth);
    });
    pass_on(regions_, total_work_);
    ++step_plane_;
  }

  void read_window(StepRange window, const Source::TakeLine& take) {
    if (window.count == 1) return read_step(window.first, take);
    Grid sums(1, regions_ + 1, ranks_);
    for (uint64_t step = window.first; step < window.end(); ++step) {
      read_step(step,
                [&](size_t region, Line truth) { add_line(truth, sums.line(0, region).data()); });
    }
    steps_ = window;
    for (size_t region = 0; region <= regions_; ++region) take(region, sums.line(0, region));
  }

  // `decoded` is empty unless that line's values are stored.
  void check_line(Line truth, Line decoded, const Tally& tally, int64_t window_max, size_t region,
                  uint32_t looser_ppm = 0) {
    const LineFacts facts = facts_of(truth, decoded.empty() ? truth.data() : decoded.data());
    findings_.sums.push_back(facts.sum);
    findings_.tallies.push_back(&tally);
    if (tile_ == 0) check_order(tally, region);
    check_list(truth, facts.max, tally.slowest(), region);
    if (!decoded.empty()) check_values(decoded, facts.error, tally, window_max, region, looser_ppm);
  }

  void check_order(const Tally& tally, size_t region) const {
    const std::span<const RankValue> list = tally.slowest();
    bool proper = list.size() == std::min(kSlowest, source_.ranks());
    for (size_t place = 0; place < list.size(); ++place) {
      proper &= list[place].rank < source_.ranks();
      proper &= place == 0 || is_slower(list[place - 1], list[place]);
    }
    if (!proper) throw Error("{}: the slowest ranks are too few or out of order", where(region));
  }

  // The list is right if its values are, and no rank outside it is slower than its last.
  void check_list(Line truth, int64_t max, std::span<const RankValue> list, size_t region) const {
    for (const RankValue listed : list) {
      if (!ranks_.contains(listed.rank) || truth[listed.rank - ranks_.first] == listed.ns) continue;
      throw Error("{}: rank {} is listed with {} ns, but took {} ns", where(region), listed.rank,
                  listed.ns, truth[listed.rank - ranks_.first]);
    }
    if (list.empty() || !is_slower({ranks_.first, max}, list.back())) return;
    const auto is_here = [&](RankValue listed) { return ranks_.contains(listed.rank); };
    if (count_from(truth, list.back().ns) == std::ranges::count_if(list, is_here)) return;
    for (uint32_t i = 0; i < ranks_.count; ++i) {
      const RankValue real = {ranks_.first + i, truth[i]};
      if (!is_slower(real, list.back()) || std::ranges::count(list, real) == 1) continue;
      throw Error("{}: rank {} took {} ns, but is not among the slowest", where(region), real.rank,
                  real.ns);
    }
  }

  // The maxima come from the lists, which the tiles check between them.
  int64_t max_of(const Tallies& tallies, size_t plane) const {
    int64_t window_max = 0;
    for (size_t region = 0; region < regions_; ++region) {
      window_max = std::max(window_max, tallies.at(plane, region).max_ns());
    }
    return window_max;
  }

  void check_values(Line line, int64_t error, const Tally& tally, int64_t window_max, size_t region,
                    uint32_t looser_ppm) {
    const auto within = [error](int64_t max, uint32_t ppm) {
      return __int128{error} * 1'000'000 <= __int128{max} * ppm;
    };
    const std::optional<uint32_t> region_ppm =
        region < regions_ ? shape_.bounds.ppm_of(region) : std::nullopt;
    if (!within(window_max, std::max(looser_ppm, std::min(shape_.bounds.window_ppm,
                                                          ErrorBounds{}.window_ppm))) ||
        (region_ppm && !within(tally.max_ns(), *region_ppm))) {
      throw Error("{}: one of ranks {}-{} is off by {} ns, which passes the bound", where(region),
                  ranks_.first, ranks_.end() - 1, error);
    }
    for (const RankValue listed : tally.slowest()) {
      if (!ranks_.contains(listed.rank) || line[listed.rank - ranks_.first] == listed.ns) continue;
      throw Error("{}: listed rank {} is not decoded exactly", where(region), listed.rank);
    }
    const double share = static_cast<double>(error) / std::max<double>(window_max, 1);
    if (looser_ppm == 0) findings_.worst_error = std::max(findings_.worst_error, share);
  }

  std::string where(size_t region) const {
    return fmt::format("{} step(s) from {}, {}", steps_.count, steps_.first,
                       region < regions_ ? "region " + in_quotes(shape_.regions[region].name)
                       : region == regions_
                           ? "total work"
                           : "count " + in_quotes(shape_.counts[region - regions_ - 1]));
  }

  const Source& source_;
  const query::BlockReader& reader_;
  const BlockShape& shape_;
  size_t regions_;
  uint32_t tile_;
  RankRange ranks_;

  Grid work_steps_;
  std::vector<int64_t> total_work_;
  StepRange steps_;  // What is being checked.
  size_t step_plane_ = 0;
  TileFindings findings_;
};

void check_manifests(const Source& source, const query::Trace& trace, size_t first_block) {
  if (trace.ranks() != source.ranks()) {
    throw Error("the trace has {} ranks, not {}", trace.ranks(), source.ranks());
  }
  if (trace.steps() > source.steps() ||
      (trace.steps() < source.steps() && trace.state() == "finished")) {
    throw Error("the trace has {} steps, not {}", trace.steps(), source.steps());
  }
  if (const auto flaws = trace.damage(); !flaws.empty()) throw Error("{}", flaws.front());
  for (size_t index = first_block; index < trace.block_count(); ++index) {
    const query::Block& block = trace.block(index);
    if (block.shape.regions != source.regions()) {
      throw Error("the regions at step {} differ in name, kind or order", block.steps().first);
    }
    // Releases before format 4 played only the times.
    // A block of the least detail may also have given up all counts for the budget, if it says so.
    const bool gave_up_counts = block.more_counts && block.shape.counts.empty() &&
                                !block.shape.bounds.region_ppm && !block.shape.work_steps &&
                                !block.shape.step_shifts;
    if (block.format_version >= format::kFirstVersionWithRoll && !gave_up_counts &&
        !std::ranges::equal(block.shape.counts, source.counts, {}, {}, &CountSource::name))
      throw Error("the counts at step {} differ in name or order", block.steps().first);
    for (const query::StepTime& time : block.times) {
      if (time.label == source.label(time.step)) continue;
      throw Error("step {} has the label {}, not {}", time.step, time.label,
                  source.label(time.step));
    }
  }
}

void check_sums(const query::Block& block, const TileFindings& all) {
  for (size_t i = 0; i < all.sums.size(); ++i) {
    if (all.sums[i] == static_cast<uint64_t>(all.tallies[i]->sum_ns)) continue;
    throw Error("a sum within steps {}-{} is {} ns, not {} ns", block.steps().first,
                block.steps().end() - 1, all.tallies[i]->sum_ns, all.sums[i]);
  }
}

void count_block(const BlockShape& shape, Verified& verified) {
  verified.saved_steps += shape.saved_steps();
  verified.values += shape.windows.size() * shape.regions.size() * shape.tiling.ranks;
  for (const StepRange window : shape.windows) {
    if (window.count > 1) verified.widened_steps += window.count;
  }
}

// The checksums of the records of the blocks from `first_block` on, by the records' indexes.
std::map<uint64_t, uint64_t> record_checksums(const query::Trace& trace, size_t first_block) {
  std::map<uint64_t, uint64_t> checksums;
  for (const format::RecordHead& head : trace.source()->heads(trace.block(first_block).record)) {
    checksums[head.header.index] = head.header.self;
  }
  return checksums;
}

bool begins_with(const query::Trace& trace, const Verified& part) {
  if (part.blocks == 0 || part.blocks > trace.block_count()) return false;
  const size_t last = part.blocks - 1;
  return record_checksums(trace, last)[trace.block(last).record] == part.last_record &&
         query::find_damage(trace, query::Thoroughness::kChecksums).empty();
}

}  // namespace

Verified verify(const Source& source, const query::Trace& trace, const OnVerified& on_block,
                const Verified& earlier) {
  return verify_more(source, trace, begins_with(trace, earlier) ? earlier : Verified{}, on_block);
}

Verified verify_more(const Source& source, const query::Trace& trace, Verified earlier,
                     const OnVerified& on_block) {
  const size_t first = earlier.blocks;
  check_manifests(source, trace, first);
  if (first == trace.block_count()) return earlier;
  const std::map<uint64_t, uint64_t> checksums = record_checksums(trace, first);
  struct OpenBlock {
    std::once_flag opened;
    std::unique_ptr<query::BlockReader> reader;
  };
  std::vector<OpenBlock> blocks(trace.block_count() - first);
  const size_t tiles = trace.tiling().tiles();

  const auto check_tile = [&](size_t task) {
    OpenBlock& block = blocks[task / tiles];
    std::call_once(block.opened, [&] {
      block.reader = std::make_unique<query::BlockReader>(trace, first + task / tiles);
    });
    return TileCheck(source, *block.reader, task % tiles).run();
  };

  Verified verified = earlier;
  TileFindings all;
  const auto take_findings = [&](size_t task, TileFindings tile) {
    verified.worst_error = std::max(verified.worst_error, tile.worst_error);
    if (task % tiles != 0) {
      std::ranges::transform(tile.sums, all.sums, tile.sums.begin(), std::plus{});
    }
    all = std::move(tile);
    if (task % tiles + 1 < tiles) return;
    const query::Block& block = trace.block(verified.blocks++);
    check_sums(block, all);
    count_block(block.shape, verified);
    verified.lists += all.sums.size();
    blocks[task / tiles].reader.reset();
    verified.last_record = checksums.at(block.record);
    on_block(verified);
  };
  const size_t tile_bytes = sizeof(int64_t) * kBlockSteps * trace.regions().size() *
                            trace.tiling().ranks_of({0, 0}).count;
  const size_t workers = kMostDecodedBytes / std::max<size_t>(tile_bytes, 1);
  query::on_all_cores(workers, [&] {
    query::parallel_in_order(blocks.size() * tiles, check_tile, take_findings, kMostTilesInFlight);
  });
  return verified;
}

}  // namespace laggard::simulate
