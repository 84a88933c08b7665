// One run of a TimedApplication through faults. Whatever schedules the roots chose, each process's
// windows must be its life, cut into parts: exactly, in order, and with nothing left out or twice.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "format/file_log.h"
#include "query/block_reader.h"
#include "sim/nemesis.h"
#include "sim/simulation.h"
#include "sim/timed_application.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

using Times = std::array<int64_t, kTimedRegions.size()>;
using Pace = TimedApplication::Pace;

constexpr Time kTimeToFinish = 120s;
// Half a tick of rounding on each of two hosts, a tick of drift, and a message's way.
constexpr Time kTicksAgreeWithin = 50ms;

Times truth_between(const TimedProcess& process, int64_t from_ns, int64_t to_ns) {
  Times ns{};
  const auto& calls = process.calls;
  auto call = std::prev(std::ranges::upper_bound(calls, from_ns, {}, &TimedProcess::Call::ns));
  for (; call != calls.end() && call->ns < to_ns; ++call) {
    const int64_t left_ns = call + 1 == calls.end() ? process.end_ns : call[1].ns;
    ns[call->region] += std::min(left_ns, to_ns) - std::max(call->ns, from_ns);
  }
  return ns;
}

// What the faults left alone. Without it a schedule may be a poor one, but never a wrong one.
struct Calm {
  bool clocks = true;
  bool network = true;
};

std::vector<Time> clock_offsets(World& world) {
  std::vector<Time> offsets;
  for (Machine& machine : world.machines()) offsets.push_back(machine.now() - world.now());
  return offsets;
}

class TimedCheck {
 public:
  TimedCheck(const std::string& bytes, const TimedApplication& application, Calm calm)
      : trace_(format::open_memory_log(std::make_shared<std::string>(bytes))),
        application_(application),
        processes_(application.processes()),
        calm_(calm) {
    for (const TimedProcess& process : processes_) reached_ns_.push_back(process.calls[0].ns);
  }

  TraceCounts run() {
    require(trace_.damage().empty() && trace_.ended(), "the trace is damaged or has no end");
    const bool finished = processes_[0].state == ProcessState::kFinished;
    require(finished == (trace_.state() == "finished"), "the run is called {}", trace_.state());
    std::optional<query::BlockReader> reader;
    for (const query::Window& window : trace_.windows()) {
      if (!window.saved()) {
        require(!finished && window.gap->cause == format::Gap::PROCESS_DIED, "step {} is a gap: {}",
                window.steps.first, window.gap->reason());
        counts_.gap_steps += window.steps.count;
        continue;
      }
      require(counts_.gap_steps == 0, "step {} is saved after a death", window.steps.first);
      if (window.plane == 0) reader.emplace(trace_, window.block);
      check_window(window, reader.value());
    }
    for (size_t rank = 0; finished && rank < processes_.size(); ++rank) {
      require(reached_ns_[rank] == processes_[rank].end_ns, "the last {} ns of rank {} are lost",
              processes_[rank].end_ns - reached_ns_[rank], rank);
    }
    require(!application_.only_has(Pace::kEqual) || counts_.clock_steps == 0 || !has_steps() ||
                !calm_.clocks,
            "equal steps were cut by the clock");
    require(has_steps() || counts_.clock_steps == counts_.saved_steps, "steps came from nowhere");
    return counts_;
  }

 private:
  bool has_steps() const {
    return std::ranges::any_of(processes_,
                               [](const TimedProcess& each) { return !each.step_ends_ns.empty(); });
  }

  // With so few ranks, the lists of the slowest hold every value.
  std::vector<Times> values_of(const query::Window& window,
                               const query::BlockReader& reader) const {
    std::vector<Times> values(processes_.size());
    for (size_t region = 0; region < kTimedRegions.size(); ++region) {
      const auto column = trace_.column_of(kTimedRegions[region]);
      if (!column) continue;
      const Tally tally = reader.tally(reader.summary().windows, window.plane, *column);
      for (const RankValue& listed : tally.slowest()) values[listed.rank][region] = listed.ns;
    }
    return values;
  }

  void check_window(const query::Window& window, const query::BlockReader& reader) {
    const uint64_t step = window.steps.first;
    const std::vector<Times> values = values_of(window, reader);
    const bool by_clock = reader.block().cut() == query::Cut::kClock;
    const auto own_step = static_cast<size_t>(trace_.times(window)[0].label);
    Time earliest = Time::max(), latest = Time::min();
    for (size_t rank = 0; rank < processes_.size(); ++rank) {
      const TimedProcess& process = processes_[rank];
      const int64_t from_ns = reached_ns_[rank];
      const int64_t to_ns = reached_ns_[rank] +=
          std::reduce(values[rank].begin(), values[rank].end());
      require(to_ns <= process.end_ns && values[rank] == truth_between(process, from_ns, to_ns),
              "step {} is no part of the life of rank {}", step, rank);
      if (to_ns == process.end_ns) continue;
      require(by_clock || (own_step < process.step_ends_ns.size() &&
                           to_ns == process.step_ends_ns[own_step]),
              "step {} is not the step {} of rank {}", step, own_step, rank);
      // The step that leads back from the clock ends with a step, not with a tick.
      if (to_ns == from_ns || std::ranges::binary_search(process.step_ends_ns, to_ns)) continue;
      earliest = std::min(earliest, application_.time_at(process.host, to_ns));
      latest = std::max(latest, application_.time_at(process.host, to_ns));
    }
    require(!calm_.network || latest <= earliest || latest - earliest <= kTicksAgreeWithin,
            "the ranks end tick {} at very different times", step);
    ++counts_.saved_steps;
    counts_.clock_steps += by_clock ? 1 : 0;
    counts_.changes_of_kind +=
        by_clock != std::exchange(was_by_clock_, by_clock) && step > 0 ? 1 : 0;
  }

  const query::Trace trace_;
  const TimedApplication& application_;
  const std::deque<TimedProcess>& processes_;
  const Calm calm_;
  std::vector<int64_t> reached_ns_;
  bool was_by_clock_ = false;
  TraceCounts counts_;
};

Scenario draw_timed(Random& random) {
  Scenario scenario = Scenario::draw(random);
  const bool has_one_fault = scenario.kind == Scenario::Kind::kOneFault;
  scenario.kind = has_one_fault ? Scenario::Kind::kOneFault : Scenario::Kind::kRoomy;
  scenario.ranks = std::min(scenario.ranks, kSlowest);
  scenario.steps = 1;  // For the plain application, which no agent looks at.
  scenario.step_time = random.between(150ms, 500ms);
  scenario.storm = random.between(5s, 30s);
  scenario.between_faults = random.spread(200ms, 3s);
  scenario.piece_bytes = 1'000'000;
  scenario.settings = {.tile_ranks = scenario.settings.tile_ranks,
                       .fan_in = 2,
                       .block_steps = random.pick({8U, 64U}),
                       .least_resting_ranks = scenario.ranks % 2 * UINT32_MAX};
  return scenario;
}

}  // namespace

Outcome simulate_timed(uint64_t seed, bool verbose) {
  spdlog::set_level(verbose ? spdlog::level::debug : spdlog::level::off);
  World world(seed, verbose);
  const Scenario scenario = draw_timed(world.random);
  TimedApplication application(world, scenario);
  world.label_log("scenario");
  spdlog::info("{} ranks on {} hosts, faults for {} ms: {}", scenario.ranks, scenario.hosts,
               scenario.storm / 1ms, application.describe());
  Deployment deployment(world, scenario);
  deployment.rings_of = [&](uint32_t host) { return application.rings_of(host); };
  deployment.rivals_active = false;

  const std::vector<Time> offsets = clock_offsets(world);
  Nemesis nemesis(deployment);
  const bool has_one_fault = scenario.kind == Scenario::Kind::kOneFault;
  if (has_one_fault) world.run_until(world.random.between(2s, 5s));
  has_one_fault ? nemesis.strike_once() : nemesis.start_storm();
  world.run_until(scenario.storm);
  nemesis.heal();
  require(
      world.run_until(world.now() + kTimeToFinish, [&] { return deployment.run_history.ended(); }),
      "the run does not end after healing");

  const Calm calm{
      .clocks = std::equal(offsets.begin(), offsets.end(), clock_offsets(world).begin()),
      .network = has_one_fault};
  Outcome outcome;
  outcome.counts = TimedCheck(deployment.run_history.log(), application, calm).run();
  outcome.digest = world.digest();
  return outcome;
}

}  // namespace laggard::sim
