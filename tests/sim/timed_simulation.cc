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
#include "tree/wire/plan.h"

namespace laggard::sim {
namespace {

using Times = std::array<int64_t, kTimedRegions.size()>;
using Pace = TimedApplication::Pace;

constexpr Time kTimeToFinish = 120s;
// Half a tick of rounding on each of two hosts, a tick of drift, and a message's way.
constexpr Time kTicksAgreeWithin = 50ms;

// Ranks start apart, and hosts' clocks drift.
constexpr Time kTimesAgreeWithin = 400ms;
constexpr int64_t kAfterGap = -1;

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
  bool rows = true;  // None was late enough to be given up.
  bool run_clock = true;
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
    // A host that stays away past the deadline takes the word of its ranks' ending with it.
    const bool finished = trace_.state() == "finished";
    const bool all_finished = processes_[0].state == ProcessState::kFinished;
    require(finished == all_finished || (all_finished && !calm_.rows), "the run is called {}",
            trace_.state());
    std::optional<query::BlockReader> reader;
    for (const query::Window& window : trace_.windows()) {
      if (!window.saved() && !calm_.rows) {
        end_stretch();
        std::ranges::fill(reached_ns_, kAfterGap);
        counts_.gap_steps += window.steps.count;
        continue;
      }
      if (!window.saved()) {
        require(!finished && window.gap->cause == format::Gap::PROCESS_DIED, "step {} is a gap: {}",
                window.steps.first, window.gap->reason());
        counts_.gap_steps += window.steps.count;
        continue;
      }
      require(counts_.gap_steps == 0 || !calm_.rows, "step {} is saved after a death",
              window.steps.first);
      if (window.plane == 0) reader.emplace(trace_, window.block);
      check_window(window, reader.value());
    }
    end_stretch();
    check_length(finished);
    for (size_t rank = 0; finished && rank < processes_.size(); ++rank) {
      if (reached_ns_[rank] == kAfterGap) continue;
      require(reached_ns_[rank] == processes_[rank].end_ns, "the last {} ns of rank {} are lost",
              processes_[rank].end_ns - reached_ns_[rank], rank);
    }
    require(!application_.only_has(Pace::kEqual) || counts_.clock_steps == 0 || !has_steps() ||
                !calm_.clocks || !calm_.rows,
            "equal steps were cut by the clock");
    require(has_steps() || counts_.clock_steps == counts_.saved_steps || keeps_steps(),
            "steps came from nowhere");
    return counts_;
  }

 private:
  // The ticks that follow a gap, without the first. Where they begin in a life is known only by
  // the trace's own clock.
  struct Stretch {
    Time begin{}, end{};
    std::vector<Time> spent;  // By rank.
  };

  std::pair<Time, Time> life_of(const TimedProcess& process) const {
    return {application_.time_at(process.host, process.calls[0].ns),
            application_.time_at(process.host, process.end_ns)};
  }

  std::pair<Time, Time> life_of_run() const {
    std::pair life(Time::max(), Time::min());
    for (const TimedProcess& process : processes_) {
      life = {std::min(life.first, life_of(process).first),
              std::max(life.second, life_of(process).second)};
    }
    return life;
  }

  // The trace's clock is the age of the oldest rank that still runs.
  bool has_true_times() const { return !application_.has_late_ranks(); }

  void check_length(bool finished) const {
    if (application_.may_overlap_unseen()) return;
    const auto [began, ended] = life_of_run();
    const Time elapsed(trace_.elapsed_ns());
    const bool is_whole = finished && has_true_times() && !trace_.windows().empty() &&
                          trace_.windows().back().saved();
    require(!calm_.run_clock || (elapsed <= ended - began + kTimesAgreeWithin &&
                                 (!is_whole || elapsed >= ended - began - kTimesAgreeWithin)),
            "a run of {} ms is saved as one of {} ms", (ended - began) / 1ms, elapsed / 1ms);
  }

  void end_stretch() {
    const std::optional<Stretch> stretch = std::exchange(stretch_, std::nullopt);
    for (size_t rank = 0; stretch && calm_.run_clock && rank < processes_.size(); ++rank) {
      const auto [began, ended] = life_of(processes_[rank]);
      const Time start = life_of_run().first;
      const Time lived = std::max(
          std::min(ended, start + stretch->end) - std::max(began, start + stretch->begin), Time{});
      // Whatever the trace's clock, a rank that lived throughout the run spent all of the time.
      const bool is_known = has_true_times() || (began < start + kTimesAgreeWithin &&
                                                 ended >= life_of_run().second - 100ms);
      require(!is_known || std::chrono::abs(stretch->spent[rank] - lived) <=
                               2 * kTimesAgreeWithin + longest_tick_,
              "rank {} spent {} ms in the ticks after a gap, which hold {} ms of it", rank,
              lived / 1ms, stretch->spent[rank] / 1ms);
    }
  }

  void add_to_stretch(const query::Window& window, const std::vector<Times>& values) {
    const Time end(trace_.times(window)[0].end_ns);
    if (!stretch_) {
      stretch_ = {end, end, std::vector<Time>(values.size())};
      return;
    }
    stretch_->end = end;
    for (size_t rank = 0; rank < values.size(); ++rank)
      stretch_->spent[rank] += Time(std::reduce(values[rank].begin(), values[rank].end()));
  }

  // A step of the program says exactly where each life goes on.
  void find_place(size_t own_step) {
    end_stretch();
    for (size_t rank = 0; rank < processes_.size(); ++rank) {
      const TimedProcess& process = processes_[rank];
      reached_ns_[rank] = own_step == 0 ? process.calls[0].ns
                          : own_step > process.step_ends_ns.size()
                              ? process.end_ns
                              : process.step_ends_ns[own_step - 1];
    }
  }

  bool keeps_steps() const { return processes_.back().windows == Windows::kSteps; }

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
    ++counts_.saved_steps;
    counts_.clock_steps += by_clock ? 1 : 0;
    counts_.changes_of_kind +=
        by_clock != std::exchange(was_by_clock_, by_clock) && step > 0 ? 1 : 0;
    if (by_clock) longest_tick_ = std::max(longest_tick_, Time(reader.block().tick_ns));
    if (reached_ns_[0] == kAfterGap && by_clock) return add_to_stretch(window, values);
    if (reached_ns_[0] == kAfterGap) find_place(own_step);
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
  }

  const query::Trace trace_;
  const TimedApplication& application_;
  const std::deque<TimedProcess>& processes_;
  const Calm calm_;
  std::vector<int64_t> reached_ns_;
  std::optional<Stretch> stretch_;
  Time longest_tick_{};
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
                       .least_resting_ranks = scenario.ranks % 2 * UINT32_MAX,
                       .most_ranks_on_each_beat = 0};
  return scenario;
}

void roughen(World& world) {
  Random& random = world.random;
  const bool is_uneven = random.one_in(3);
  for (Machine& machine : world.machines()) {
    if (machine.address().starts_with("agent") && random.one_in(3)) {
      world.after(random.one_in(2) ? 0s : random.between(0s, 20s),
                  [&] { machine.crash(random.between(3s, 30s)); });
    }
    if (!is_uneven) continue;
    if (machine.disk) machine.work_takes = random.pick<Time>({0ms, 0ms, 50ms, 300ms});
    machine.link_delay = random.pick<Time>({0ms, 0ms, 5ms});
    machine.link_bytes_a_second = random.pick<uint64_t>({0, 200'000});
  }
}

}  // namespace

Outcome simulate_timed(uint64_t seed, bool verbose, bool rough, Deadline deadline) {
  spdlog::set_level(verbose ? spdlog::level::debug : spdlog::level::off);
  World world(seed, verbose);
  Scenario scenario = draw_timed(world.random);
  if (rough) {
    scenario.step_time = world.random.pick<Time>({20ms, 20ms, 200ms});
    scenario.settings.deadline_seconds = world.random.pick({5, 900, 900});
    scenario.settings.waits_while_rings_last = deadline == Deadline::kNone;
    scenario.settings.most_ranks_on_each_beat = world.random.pick({0, 1024});
    scenario.settings.block_steps = kBlockSteps;
    scenario.storm += 15s;
  }
  TimedApplication application(world, scenario);
  if (rough) application.roughen();
  application.ends_can_be_timed = deadline == Deadline::kNone;
  world.label_log("scenario");
  spdlog::info("{} ranks on {} hosts, faults for {} ms: {}", scenario.ranks, scenario.hosts,
               scenario.storm / 1ms, application.describe());
  Deployment deployment(world, scenario);
  deployment.rings_of = [&](uint32_t host) { return application.rings_of(host); };
  deployment.rivals_active = false;

  if (rough) roughen(world);
  // The run's clock starts anew if all who knew it are gone, and rings that were told the old one
  // then differ.
  Time least_ahead = Time::max(), most_ahead = Time::min();
  world.on_send = [&, overhear = world.on_send](net::Service service, const std::string& bytes) {
    overhear(service, bytes);
    const auto message = tree::open_message(service, bytes, deployment.cluster.run);
    if (!message || !message->has_rows()) return;
    least_ahead = std::min(least_ahead, Time(message->run_clock_ns()) - world.now());
    most_ahead = std::max(most_ahead, Time(message->run_clock_ns()) - world.now());
  };

  const std::vector<Time> offsets = clock_offsets(world);
  Nemesis nemesis(deployment);
  const bool has_one_fault = scenario.kind == Scenario::Kind::kOneFault;
  if (has_one_fault) world.run_until(world.random.between(2s, 5s));
  has_one_fault ? nemesis.strike_once() : nemesis.start_storm();
  world.run_until(scenario.storm);
  nemesis.heal();
  for (Machine& machine : world.machines()) machine.work_takes = {};
  require(
      world.run_until(world.now() + kTimeToFinish, [&] { return deployment.run_history.ended(); }),
      "the run does not end after healing");

  world.run_until(world.now() + kTimeToFinish, [&] { return application.stopped(); });

  const Calm calm{
      .clocks = std::equal(offsets.begin(), offsets.end(), clock_offsets(world).begin()),
      .network = has_one_fault && !rough,
      .rows = !rough,
      .run_clock = most_ahead < least_ahead + kTimesAgreeWithin / 2};
  check_departures(deployment.run_history.log());
  Outcome outcome;
  outcome.counts = TimedCheck(deployment.run_history.log(), application, calm).run();
  outcome.digest = world.digest();
  return outcome;
}

}  // namespace laggard::sim
