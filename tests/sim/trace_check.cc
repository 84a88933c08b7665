#include "sim/trace_check.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "format/file_log.h"
#include "format/process_facts.h"
#include "query/block_reader.h"
#include "query/step_shares.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

using Cause = format::Gap;
using Truth = std::vector<Values>;  // By rank.

void check_tally(const Tally& tally, const std::vector<int64_t>& ns, uint64_t step) {
  require(tally.sum_ns == std::reduce(ns.begin(), ns.end()), "a sum at step {} is wrong", step);
  std::vector<uint32_t> order(ns.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, [&](uint32_t a, uint32_t b) { return ns[a] > ns[b]; });
  order.resize(std::min<size_t>(order.size(), 10));
  const auto is = [&](const RankValue& listed, uint32_t rank) {
    return listed.rank == rank && listed.ns == ns[rank];
  };
  require(std::ranges::equal(tally.slowest(), order, is), "a list at step {} is wrong", step);
}

std::vector<int64_t> region_of(const Truth& truth, size_t region) {
  std::vector<int64_t> ns;
  for (const Values& values : truth) ns.push_back(values[region]);
  return ns;
}

class TraceCheck {
 public:
  TraceCheck(const std::string& bytes, const Scenario& scenario, const Application& application,
             Time healed_at)
      : trace_(format::open_memory_log(std::make_shared<std::string>(bytes))),
        scenario_(scenario),
        application_(application),
        processes_(application.processes()),
        healed_at_(healed_at) {}

  TraceCounts run() {
    check_outline();
    std::optional<query::BlockReader> reader;
    uint64_t next_step = 0;
    for (const query::Window& window : trace_.windows()) {
      require(window.steps.first == next_step, "step {} is not covered exactly once", next_step);
      next_step = window.steps.end();
      if (!window.saved()) {
        for (uint64_t step = window.steps.first; step < next_step; ++step) {
          check_gap(step, *window.gap);
        }
        counts_.gap_steps += window.steps.count;
        continue;
      }
      if (window.plane == 0) decode(reader.emplace(trace_, window.block));
      check_window(window, reader.value());
    }
    return counts_;
  }

 private:
  // A run ends when all that can be heard have ended, and the rest stay silent past the deadline.
  bool may_be_cut_short() const {
    const auto outlasts_faults = [&](const Process& process) {
      return process.state == ProcessState::kRunning ||
             (!process.steps.empty() && process.steps.back().ended_at > healed_at_);
    };
    const auto host_has_ended = [&](const Process& one) {
      return std::ranges::none_of(processes_, [&](const Process& other) {
        return other.host == one.host && outlasts_faults(other);
      });
    };
    return std::chrono::seconds(scenario_.settings.deadline_seconds) < healed_at_ &&
           std::ranges::any_of(processes_, host_has_ended);
  }

  void check_outline() const {
    require(trace_.damage().empty() && trace_.ended(), "the trace is damaged or has no end");
    if (trace_.state() == "interrupted" && may_be_cut_short()) return;
    require(trace_.steps() == application_.longest_steps(), "the trace has {} steps of {}",
            trace_.steps(), application_.longest_steps());
    const bool all_finished = std::ranges::all_of(
        processes_, [](const Process& p) { return p.state == ProcessState::kFinished; });
    require(all_finished == (trace_.state() == "finished"), "the run is wrongly called {}",
            trace_.state());
    for (uint32_t rank = 0; rank < processes_.size() && trace_.block_count() > 0; ++rank) {
      require(trace_.hosts().name_of(rank) == Application::host_name(processes_[rank].host),
              "rank {} is on the wrong host", rank);
    }
  }

  bool finished_before(const Process& process, uint64_t step) const {
    return process.state == ProcessState::kFinished && step >= process.steps.size();
  }

  // Why the process can have no row for the step, or UNKNOWN.
  Cause::Cause true_lack(const Process& process, uint64_t step) const {
    if (step < process.steps.size()) {
      return process.steps[step].dropped ? Cause::RING_FULL : Cause::UNKNOWN;
    }
    if (process.state == ProcessState::kDied) return Cause::PROCESS_DIED;
    return process.state == ProcessState::kRunning ? Cause::MISSING : Cause::UNKNOWN;
  }

  void check_gap(uint64_t step, const query::Gap& gap) const {
    if (gap.cause == Cause::BUDGET) {
      return require(scenario_.short_of_budget, "step {} is lost to an ample budget", step);
    }
    bool is_true = false, is_named = gap.more_missing, never_recorded = false;
    Time first_ended = Time::max();
    for (uint32_t rank = 0; rank < processes_.size(); ++rank) {
      const Process& process = processes_[rank];
      if (step < process.steps.size()) {
        first_ended = std::min(first_ended, process.steps[step].ended_at);
      }
      never_recorded |= step >= process.steps.size() && !finished_before(process, step);
      if (true_lack(process, step) != gap.cause) continue;
      is_true = true;
      is_named |= std::ranges::any_of(gap.missing, [&](RankRange r) { return r.contains(rank); });
    }
    require(!gap.missing.empty() && (!is_true || is_named), "the gap at step {} names wrong ranks",
            step);
    // A process that hangs holds up the steps after its last, and so may fill the others' rings.
    require(never_recorded || first_ended < healed_at_ + kRecoveryTime,
            "step {} is a gap ({}) long after all faults ended", step, gap.reason());
    if (is_true) return;
    require(gap.cause == Cause::MISSING, "step {} is a gap for a false reason: {}", step,
            gap.reason());
    const bool rings_filled = application_.deepest_backlog() > scenario_.ring_rows * 3 / 4;
    const bool has_deadline =
        !scenario_.settings.waits_while_rings_last || scenario_.patient || may_be_cut_short();
    const bool overdue =
        has_deadline && first_ended + std::chrono::seconds(scenario_.settings.deadline_seconds) <
                            healed_at_ + kRecoveryTime;
    require(never_recorded || (rings_filled && !scenario_.patient) || overdue,
            "step {} was given up although its rows could have waited", step);
  }

  Truth truth_of(StepRange steps) const {
    Truth truth(processes_.size());
    for (uint32_t rank = 0; rank < processes_.size(); ++rank) {
      const Process& process = processes_[rank];
      for (uint64_t step = steps.first; step < steps.end(); ++step) {
        require(true_lack(process, step) == Cause::UNKNOWN,
                "step {} is saved without the row of rank {}", step, rank);
        if (finished_before(process, step)) continue;
        std::ranges::transform(truth[rank], process.steps[step].ns, truth[rank].begin(),
                               std::plus{});
      }
    }
    return truth;
  }

  void decode(const query::BlockReader& reader) {
    tiles_.resize(trace_.tiling().tiles());
    for (uint32_t tile = 0; tile < tiles_.size(); ++tile) reader.decode_tile(tile, tiles_[tile]);
    if (reader.block().shape.work_steps) decode_work_steps(reader);
  }

  void decode_work_steps(const query::BlockReader& reader) {
    query::TileSelection work;
    for (size_t region = 0; region < kRegionNames.size(); ++region) {
      const auto column = trace_.column_of(kRegionNames[region]);
      if (column && region != kWaitRegion) work.columns.push_back(*column);
    }
    work_tiles_.clear();
    for (uint32_t tile = 0; tile < tiles_.size(); ++tile) {
      Grid& steps = work_tiles_.emplace_back(reader.block().shape.saved_steps(),
                                             kRegionNames.size(), tiles_[tile].ranks());
      query::decode_steps(reader, tile, work, [&](size_t step, size_t column, auto ns) {
        std::ranges::copy(ns, steps.line(step, column).begin());
      });
    }
  }

  void check_tallies(const query::BlockReader& reader, const Tallies& tallies, size_t row,
                     StepRange steps) const {
    const Truth truth = truth_of(steps);
    for (size_t region = 0; region < kRegionNames.size(); ++region) {
      const std::vector<int64_t> ns = region_of(truth, region);
      if (const auto column = trace_.column_of(kRegionNames[region])) {
        check_tally(reader.tally(tallies, row, *column), ns, steps.first);
      } else {
        require(std::ranges::max(ns) == 0, "a region of step {} is missing", steps.first);
      }
    }
    std::vector<int64_t> work;
    for (const Values& ns : truth)
      work.push_back(std::reduce(ns.begin(), ns.end()) - ns[kWaitRegion]);
    check_tally(tallies.total_work(row), work, steps.first);
  }

  // `tiles` are those of `layer`, whose `plane` covers `steps`.
  void check_values(const query::Block& block, Layer layer, const std::vector<Grid>& tiles,
                    size_t plane, StepRange steps) const {
    const bool of_steps = layer == Layer::kWorkSteps;
    const Truth truth = truth_of(steps);
    int64_t window_max = 0;
    for (const Values& ns : truth) window_max = std::max(window_max, std::ranges::max(ns));
    for (size_t region = 0; region < kRegionNames.size(); ++region) {
      const auto column = trace_.column_of(kRegionNames[region]);
      if (!column || (of_steps && region == kWaitRegion)) continue;
      const std::vector<int64_t> ns = region_of(truth, region);
      double allowed = std::max(0.02, of_steps ? block.shape.step_ppm / 1e6 : 0) * window_max;
      if (const auto ppm = block.shape.bounds.ppm_of(block.region_of(*column).value_or(0))) {
        allowed = std::min(allowed, *ppm / 1e6 * std::ranges::max(ns));
      }
      for (const Grid& tile : tiles) {
        uint32_t rank = tile.ranks().first;
        for (const int64_t decoded : tile.line(plane, *column)) {
          require(std::abs(decoded - ns[rank]) <= allowed * (1 + 1e-12),
                  "rank {} at {}step {} reads {}, not {}", rank, of_steps ? "the single " : "",
                  steps.first, decoded, ns[rank]);
          ++rank;
        }
      }
    }
  }

  void check_window(const query::Window& window, const query::BlockReader& reader) {
    const BlockShape& shape = reader.block().shape;
    require(scenario_.short_of_budget || (!shape.widened() && shape.bounds.region_ppm == 100'000),
            "step {} lost detail to an ample budget", window.steps.first);
    check_values(reader.block(), Layer::kWindows, tiles_, window.plane, window.steps);
    check_tallies(reader, reader.summary().windows, window.plane, window.steps);
    for (uint64_t i = 0; i < window.steps.count; ++i) {
      const uint64_t step = window.steps.first + i;
      require(trace_.times(window)[i].label == Application::label_of(step),
              "step {} has a wrong label", step);
      if (shape.work_steps) {
        check_values(reader.block(), Layer::kWorkSteps, work_tiles_, window.step_plane + i,
                     {step, 1});
        ++counts_.work_steps;
      }
      if (shape.widened() && shape.step_lists) {
        check_tallies(reader, reader.summary().steps, window.step_plane + i, {step, 1});
      }
    }
    counts_.saved_steps += window.steps.count;
    if (window.steps.count > 1) counts_.widened_steps += window.steps.count;
  }

  const query::Trace trace_;
  const Scenario& scenario_;
  const Application& application_;
  const std::vector<Process>& processes_;
  const Time healed_at_;
  std::vector<Grid> tiles_;
  std::vector<Grid> work_tiles_;
  TraceCounts counts_;
};

}  // namespace

void check_departures(const std::string& bytes) {
  std::set<uint32_t> listed;
  for (const auto& head : format::open_memory_log(std::make_shared<std::string>(bytes))->heads(0)) {
    format::Manifest manifest;
    require(manifest.ParseFromString(head.manifest), "a manifest cannot be read");
    for (const format::Departure& some : manifest.block().departures()) {
      for (const RankRange range : format::from_runs(some.ranks(), kMaxRanks)) {
        for (uint32_t rank = range.first; rank < range.end(); ++rank)
          require(listed.insert(rank).second, "rank {} leaves again at step {}", rank, some.step());
      }
    }
  }
}

TraceCounts check_trace(const std::string& bytes, const Scenario& scenario,
                        const Application& application, Time healed_at) {
  require(bytes.size() <= scenario.settings.budget_bytes, "the trace has {} bytes, over its budget",
          bytes.size());
  check_departures(bytes);
  return TraceCheck(bytes, scenario, application, healed_at).run();
}

}  // namespace laggard::sim
