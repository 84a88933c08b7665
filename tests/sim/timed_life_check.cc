// The lives of timed processes. Whatever schedules the roots chose, each process's windows and gaps
// must be its life, cut into parts: exactly, in order, and with nothing left out or twice.
#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "format/process_facts.h"
#include "sim/life_check.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

using Cause = format::Gap;
using State = Truth::State;

// Half a tick of rounding on each of two hosts, a tick of drift, and a message's way.
constexpr Time kTicksAgreeWithin = 50ms;
// A ring that is emptier than this drops no row.
constexpr double kPressedRing = 0.25;
// Until then a ring's ticks are too short to lie across the run's by much.
constexpr Time kLateAgent = 1s;
// A death that is known more closely than this costs no tick.
constexpr Time kUnseenDeath = 3400ms;

int64_t spent_in(Values ns) {
  ns[kAddedRegion] = 0;
  return std::reduce(ns.begin(), ns.end());
}

int64_t added_until(const Process& process, int64_t ns) {
  int64_t sum = 0;
  for (const Truth::Addition& addition : process.additions)
    sum += addition.at_ns <= ns ? addition.ns : 0;
  return sum;
}

int64_t last_step_end_ns(const Process& process) {
  return process.steps.empty() ? process.start_ns : process.steps.back().end_ns;
}

// The manual promises steps only for one stay of under two minutes in a work region.
bool hangs_like_a_server(const Process& process) {
  return process.part.fate == Fate::kHangs &&
         (process.calls.empty() || process.calls.back().region == kWaitRegion ||
          Time(process.end_ns - process.start_ns) >= 2min);
}

class TimedLifeCheck final : public LifeCheck {
 public:
  explicit TimedLifeCheck(const Evidence& evidence)
      : evidence_(evidence), trace_(evidence.trace), processes_(evidence.processes()) {
    for (const Process& process : processes_) places_.push_back({process.start_ns, 0});
  }

  void take_gap(const query::Window& window) override {
    check_cause(window);
    apart_ =
        window.gap->cause == Cause::CLOCKS_APART ? std::optional(apart_of(window)) : std::nullopt;
    if (format::is_of_an_end(window.gap->cause)) apart_ = unseen_deaths_of(window);
    const bool is_of_deaths = format::is_of_an_end(window.gap->cause) && !apart_;
    if (is_of_deaths) charge_to_deaths(window);
    if (!is_of_deaths) next_own_step_.reset();
    follows_death_in_ticks_ = is_of_deaths && follows_tick_;
    follows_tick_ = false;
    follows_lost_host_ |= window.gap->cause == Cause::HOST_LOST;
    follows_hang_ = window.gap->cause == Cause::MISSING &&
                    std::ranges::any_of(processes_, [&](const Process& process) {
                      return process.state == State::kHung && names(*window.gap, process.rank);
                    });
    end_stretch();
    follows_gap_ = has_gap_ = true;
  }

  void take_saved(const query::Window& window, const query::BlockReader& reader) override {
    read_values(window, reader);
    const auto times = trace_.times(window)[0];
    check_end_of_apart(Time(times.end_ns - times.wall_ns), Time(reader.block().tick_ns));
    saved_until_ = Time(times.end_ns);
    const bool by_clock = reader.block().cut() == query::Cut::kClock;
    (by_clock ? has_ticks_ : has_own_steps_) = true;
    if (by_clock) longest_tick_ = std::max(longest_tick_, Time(reader.block().tick_ns));
    check_losses(window, by_clock);
    check_presence(window.steps.first);
    require(!by_clock || !follows_death_in_ticks_, "a death cost the tick before step {}",
            window.steps.first);
    follows_tick_ = by_clock;
    follows_death_in_ticks_ = false;
    next_own_step_.reset();
    if (follows_gap_ && by_clock) return add_to_stretch(window);
    const auto own_step = static_cast<size_t>(trace_.times(window)[0].label);
    if (!by_clock) next_own_step_ = own_step + 1;
    if (follows_gap_) find_places(own_step);
    move_on(window.steps.first, by_clock ? std::nullopt : std::optional(own_step));
  }

  // take_saved() has held these against each life.
  ValuesByRank truth_of(StepRange /*steps*/) const override { return values_; }

  void take_end() override {
    end_stretch();
    check_length();
    for (const Host& host : evidence_.application.hosts()) {
      require(!follows_lost_host_ || last_known_life() <= evidence_.end_of_loss(host) ||
                  evidence_.application.has_ends_without_proof(),
              "nothing is saved after a host was proven gone");
    }
    if (!evidence_.application.has_open_ends())
      check_end_of_apart(last_known_life() - life_of_run().first);
    if (!(trace_.state() == "interrupted" && evidence_.may_be_cut_short())) {
      for (const Process& process : processes_)
        follows_gap_ ? check_last_steps(process) : check_tail(process);
    }
    const bool has_steps =
        std::ranges::any_of(processes_, [](const Process& each) { return !each.steps.empty(); });
    const bool keeps_steps = std::ranges::any_of(
        processes_, [](const Process& each) { return each.part.windows == Windows::kSteps; });
    // Beside a rank that hangs no step is whole, so a lost host's last rows are the standby's.
    bool needs_standby = false;
    for (const Host& host : evidence_.application.hosts()) {
      for (const Process& process : processes_) {
        needs_standby |= host.is_proven_gone() && process.state == State::kHung &&
                         process.clock.time_at(process.last_call_ns) <= evidence_.end_of_loss(host);
      }
    }
    require(!has_ticks_ || !has_steps || !has_equal_steps() || evidence_.faults.moved_clocks ||
                needs_standby,
            "equal steps were cut by the clock");
    require(has_steps || !has_own_steps_ || keeps_steps, "steps came from nowhere");
  }

 private:
  // How far the windows so far reach into one life.
  struct Place {
    int64_t ns = 0;
    int64_t added_ns = 0;
  };
  // The ticks that follow a gap, without the first. Where they begin in a life is known only by
  // the trace's own clock.
  struct Stretch {
    Time begin{}, end{};
    std::vector<Time> spent;  // By rank.
  };

  // A gap of ticks that lie across the run's, or that a death may have cut while no agent looked.
  struct Apart {
    StepRange steps;
    Time followed_at{};  // When the agent came to the last of the ranks that can have caused it.
  };

  static std::pair<Time, Time> life_of(const Process& process) {
    return {process.clock.time_at(process.start_ns), process.state == State::kHung
                                                         ? Time::max() / 2
                                                         : process.clock.time_at(process.end_ns)};
  }

  std::pair<Time, Time> life_of_run() const {
    std::pair life(Time::max(), Time::min());
    for (const Process& process : processes_) {
      life = {std::min(life.first, life_of(process).first),
              std::max(life.second, life_of(process).second)};
    }
    return life;
  }

  static Time last_sign_of(const Process& process) {
    return std::max(process.seen_alive_at, process.clock.time_at(process.last_call_ns));
  }

  // Where the kernel does not time a death, the trace ends with the last sign of life.
  Time last_known_life() const {
    Time latest{};
    for (const Process& process : processes_) {
      const bool is_untimed = process.state == State::kDied && !evidence_.scenario.deaths_are_timed;
      latest = std::max(latest, is_untimed ? last_sign_of(process) : life_of(process).second);
    }
    return latest;
  }

  bool has_equal_steps() const {
    const Scenario& scenario = evidence_.scenario;
    const auto is_equal = [](Phase phase) { return phase.gait == Phase::Gait::kEqual; };
    // One that hangs before its first step is like a server, unless it is killed there at its work.
    const auto leaves_the_choice = [](const Process& process) {
      return process.part.windows != Windows::kClock && process.part.marks_steps &&
             ((process.has_known_end() && !hangs_like_a_server(process)) || !process.steps.empty());
    };
    return !scenario.rough && std::ranges::all_of(scenario.phases, is_equal) &&
           std::ranges::all_of(processes_, leaves_the_choice);
  }

  // With so few ranks, the lists of the slowest hold every value.
  void read_values(const query::Window& window, const query::BlockReader& reader) {
    values_.assign(processes_.size(), {});
    for (size_t region = 0; region < kRegionNames.size(); ++region) {
      const auto column = trace_.column_of(kRegionNames[region]);
      if (!column) continue;
      const Tally tally = reader.tally(reader.summary().windows, window.plane, *column);
      for (const RankValue& listed : tally.slowest()) values_[listed.rank][region] = listed.ns;
    }
  }

  // A rank of a lost host is absent only from windows in which it recorded nothing. After its host
  // is proven gone, windows are soon saved again.
  void check_losses(const query::Window& window, bool by_clock) {
    const auto times = trace_.times(window)[0];
    const Time begin = life_of_run().first + Time(times.end_ns - times.wall_ns);
    const bool has_true_times = evidence_.has_true_times() && !evidence_.faults.reset_run_clock &&
                                !evidence_.faults.moved_clocks;
    for (const Process& process : processes_) {
      if (!evidence_.is_written_off(process) ||
          trace_.presence().has(process.rank, window.steps.first) ||
          written_off_.contains(process.rank))
        continue;
      if (!follows_lost_host_ && process.has_known_end()) continue;  // Its own end was heard.
      written_off_.insert(process.rank);
      require(by_clock ? !has_true_times || life_of(process).second <= begin + kTimesAgreeWithin
                       : std::cmp_greater_equal(times.label, process.steps.size()),
              "lost rank {} is absent from step {}, in which it lived", process.rank,
              window.steps.first);
    }
    for (const Host& host : evidence_.application.hosts()) {
      require(!follows_lost_host_ || follows_hang_ || !has_true_times ||
                  begin - 2 * Time(times.wall_ns) <= evidence_.end_of_loss(host) ||
                  (!by_clock && times.label >= 2 && evidence_.was_in_reach(host, times.label - 2)),
              "the gap before step {} lasts until {} ms, long after its host was proven gone",
              window.steps.first, begin / 1ms);
    }
    follows_lost_host_ = false;
  }

  // Before the step is added to the lives.
  void check_presence(uint64_t step) const {
    for (const Process& process : processes_) {
      if (written_off_.contains(process.rank)) {
        require(values_[process.rank] == Values{}, "lost rank {} has values in step {}",
                process.rank, step);
        continue;
      }
      if (!trace_.presence().has(process.rank, step)) {
        require(process.has_known_end() && values_[process.rank] == Values{},
                "rank {} is absent from step {}, in which it lived", process.rank, step);
      } else if (!follows_gap_) {
        // If the run's clock was put forward, a rank's last call may lie ticks after its last work.
        require(!process.has_known_end() || places_[process.rank].ns < process.end_ns ||
                    evidence_.faults.moved_clocks || process.end_ns == process.start_ns,
                "rank {} is present in step {}, after its end", process.rank, step);
      }
    }
  }

  // `own_step` is empty for a tick.
  void move_on(uint64_t step, std::optional<size_t> own_step) {
    Time earliest = Time::max(), latest = Time::min();
    for (const Process& process : processes_) {
      if (written_off_.contains(process.rank)) continue;
      Place& place = places_[process.rank];
      Values ns = values_[process.rank];
      const int64_t from_ns = place.ns, to_ns = place.ns += spent_in(ns);
      place.added_ns += std::exchange(ns[kAddedRegion], 0);
      require(to_ns <= process.end_ns && ns == process.spent_between(from_ns, to_ns),
              "step {} is no part of the life of rank {}", step, process.rank);
      require(place.added_ns <= added_until(process, to_ns),
              "step {} has time that rank {} had not added yet", step, process.rank);
      if (to_ns == process.end_ns && process.has_known_end()) continue;
      if (own_step) {
        check_own_step(process, step, *own_step, from_ns);
        continue;
      }
      // Nobody may have seen the very moment of a death.
      if (process.state == State::kDied && to_ns >= process.last_call_ns) continue;
      // The step that leads back from the clock ends with a step, not with a tick.
      if (to_ns == from_ns ||
          std::ranges::binary_search(process.steps, to_ns, {}, &Truth::Step::end_ns))
        continue;
      earliest = std::min(earliest, process.clock.time_at(to_ns));
      latest = std::max(latest, process.clock.time_at(to_ns));
    }
    require(evidence_.faults.held_messages || latest <= earliest ||
                latest - earliest <= kTicksAgreeWithin,
            "the ranks end tick {} at very different times", step);
  }

  void check_own_step(const Process& process, uint64_t step, size_t own_step,
                      int64_t from_ns) const {
    const Place& place = places_[process.rank];
    // One that was ahead of the others may have died in the ticks before their steps.
    const bool has_ended = own_step >= process.steps.size() ||
                           (process.state == State::kDied && from_ns >= process.last_call_ns);
    const bool is_absent = has_ended && process.has_known_end() && place.ns == from_ns;
    require(is_absent ||
                (own_step < process.steps.size() && place.ns == process.steps[own_step].end_ns &&
                 place.added_ns == added_until(process, place.ns)),
            "step {} is not the step {} of rank {}", step, own_step, process.rank);
  }

  // A step of the program says exactly where each life goes on.
  void find_places(size_t own_step) {
    const bool follows_ticks = stretch_.has_value();
    end_stretch(own_step);
    follows_gap_ = false;
    for (const Process& process : processes_) {
      // One that was ahead of the others, and whose death is in the windows before the gap.
      if (process.state == State::kDied && !follows_ticks && values_[process.rank] == Values{} &&
          places_[process.rank].ns >= process.last_call_ns)
        continue;
      const int64_t ns = own_step == 0                     ? process.start_ns
                         : own_step > process.steps.size() ? process.end_ns
                                                           : process.steps[own_step - 1].end_ns;
      const int64_t from_ns =
          follows_ticks && ended_before(process, own_step) ? process.end_ns : ns;
      places_[process.rank] = {from_ns, added_until(process, from_ns)};
    }
  }

  // One that was ahead of the others may have ended in the ticks before they began that step.
  bool ended_before(const Process& process, size_t own_step) const {
    return own_step > 0 && process.has_known_end() && values_[process.rank] == Values{} &&
           std::ranges::any_of(processes_, [&](const Process& other) {
             return own_step <= other.steps.size() &&
                    other.clock.time_at(other.steps[own_step - 1].end_ns) > life_of(process).second;
           });
  }

  void add_to_stretch(const query::Window& window) {
    const Time end(trace_.times(window)[0].end_ns);
    if (!stretch_) {
      stretch_ = {end, end, std::vector<Time>(values_.size())};
      return;
    }
    stretch_->end = end;
    for (size_t rank = 0; rank < values_.size(); ++rank)
      stretch_->spent[rank] += Time(spent_in(values_[rank]));
  }

  // The window that leads back to `own_step` ends for each rank when it begins that step.
  void end_stretch(size_t own_step = 0) {
    const std::optional<Stretch> stretch = std::exchange(stretch_, std::nullopt);
    if (!stretch || evidence_.faults.reset_run_clock) return;
    const auto [start, end] = life_of_run();
    for (const Process& process : processes_) {
      if (written_off_.contains(process.rank)) continue;
      const auto [began, ended] = life_of(process);
      const Time until = own_step == 0 ? std::min(ended, start + stretch->end)
                         : own_step > process.steps.size() || ended_before(process, own_step)
                             ? ended
                             : process.clock.time_at(process.steps[own_step - 1].end_ns);
      const Time lived = std::max(until - std::max(began, start + stretch->begin), Time{});
      const Time spent = stretch->spent[process.rank];
      // Whatever the trace's clock, a rank that lived throughout the run spent all of the time.
      const bool is_known =
          evidence_.has_true_times() || (began < start + kTimesAgreeWithin && ended >= end - 100ms);
      // As in move_on(), nobody may have seen the very moment of a death.
      const Time last_sign = last_sign_of(process);
      const Time unseen = process.state == State::kDied
                              ? std::clamp<Time>(until - last_sign, 0s, kUnseenDeath)
                              : Time{};
      const Time slack = 2 * kTimesAgreeWithin + longest_tick_;
      require(!is_known || (spent <= lived + slack && spent >= lived - unseen - slack),
              "the ticks after a gap give rank {} {} ms, and it lived for {} ms of them",
              process.rank, spent / 1ms, lived / 1ms);
    }
  }

  void check_length() const {
    const auto [began, ended] = life_of_run();
    const Time elapsed(trace_.elapsed_ns());
    Time longest_tail{};
    for (const Process& process : processes_)
      longest_tail = std::max(longest_tail, Time(tail_of(process).ns));
    const bool is_whole = trace_.state() == "finished" && evidence_.has_true_times() &&
                          !trace_.windows().empty() && trace_.windows().back().saved();
    // A stated error excuses only runs that have a reason for one. Without the run's clock, only
    // calendars tell steps that lie beside a finished rank's last from those of a late rank, and
    // only they date a host that left before it was told that clock.
    const Scenario& scenario = evidence_.scenario;
    const bool may_err = evidence_.faults.moved_clocks || evidence_.faults.reset_run_clock ||
                         (!scenario.calendars_agree &&
                          (scenario.has_phase(Phase::Gait::kUnequal) || scenario.gives_back_host));
    const Time slack = kTimesAgreeWithin + (may_err ? trace_.clock_error_ms() * 1ms : 0ms);
    require(elapsed <= ended - began + slack &&
                (!is_whole || elapsed + longest_tail >= ended - began - slack),
            "a run of {} ms is saved as one of {} ms, with a stated error of {} ms",
            (ended - began) / 1ms, elapsed / 1ms, trace_.clock_error_ms());
  }

  // With so few ranks, the lists of the longest tails hold every one.
  Place tail_of(const Process& process) const {
    Place sum;
    for (const Tail& tail : trace_.endings().tails) {
      const auto own = std::ranges::find(tail.longest, process.rank, &Tail::Part::rank);
      if (own != tail.longest.end())
        (tail.region == kRegionNames[kAddedRegion] ? sum.added_ns : sum.ns) += own->ns;
    }
    int64_t cells = 0;
    for (const Tail& count : trace_.endings().tail_counts) {
      const auto own = std::ranges::find(count.longest, process.rank, &Tail::Part::rank);
      if (own != count.longest.end()) cells += own->ns;
    }
    require(cells == sum.added_ns * process.cells_for_each_ns, "the tail of rank {} has {} cells",
            process.rank, cells);
    return sum;
  }

  // The trace does not end in a gap, so nothing is missing but a step that never ended.
  void check_tail(const Process& process) const {
    Place place = places_[process.rank];
    // After a gap, the place of a rank that has ended is its end, whatever its tail has.
    if (!has_gap_ || place.ns != process.end_ns) {
      const Place tail = tail_of(process);
      place = {place.ns + tail.ns, place.added_ns + tail.added_ns};
    }
    require(place.ns <= process.end_ns, "the tail of rank {} is counted twice", process.rank);
    const bool is_finished = process.state == State::kFinished;
    const int64_t owed_ns = is_finished ? process.end_ns : process.last_call_ns;
    if (!process.has_known_end() || evidence_.host_of(process).is_lost()) return;
    require(
        place.ns >= owed_ns && (!is_finished || place.added_ns == added_until(process, owed_ns)),
        "the last {} ns of rank {} are lost", owed_ns - place.ns, process.rank);
  }

  // The trace ends in a gap. If deaths alone made that, no step lies beyond those that they cut.
  void check_last_steps(const Process& process) const {
    if (!next_own_step_ || evidence_.application.has_open_ends()) return;
    require(process.steps.size() <= *next_own_step_, "rank {} lost its steps from {} on to a death",
            process.rank, *next_own_step_);
  }

  // When the windows so far end, as far as that is known.
  Time reached() const {
    Time latest{};
    for (const Process& process : processes_)
      latest = std::max(latest, process.clock.time_at(places_[process.rank].ns));
    return latest;
  }

  bool is_true_of(const Process& process, Cause::Cause cause) const {
    switch (cause) {
      case Cause::PROCESS_DIED:
      case Cause::PROCESS_ENDED:
        return process.state == State::kDied &&
               (follows_gap_ || places_[process.rank].ns >= last_step_end_ns(process));
      case Cause::RING_FULL:
        return process.fullest >= kPressedRing;
      case Cause::MISSING:
        return !process.has_known_end() || evidence_.host_of(process).is_lost();
      case Cause::HOST_LOST:
        return evidence_.host_of(process).is_proven_gone();
      case Cause::CLOCKS_APART:
        // Until its agent came, it cut its ticks by a calendar that is not the run's clock.
        return (!evidence_.scenario.calendars_agree ||
                evidence_.faults.run_clock_jumped_at <= process.followed_at) &&
               process.followed_at > life_of(process).first + kLateAgent &&
               process.clock.time_at(places_[process.rank].ns) <= process.followed_at;
      default:
        return false;
    }
  }

  void check_cause(const query::Window& window) const {
    const query::Gap& gap = *window.gap;
    const bool is_true = std::ranges::any_of(processes_, [&](const Process& process) {
      return (gap.more_missing || names(gap, process.rank)) && is_true_of(process, gap.cause);
    });
    // Only a rough run, or one that waits for a rank in vain, has rings that can fill.
    const bool may_fill = evidence_.scenario.rough || evidence_.application.has_open_ends();
    if (is_true && (gap.cause != Cause::RING_FULL || may_fill)) return;
    require(gap.cause == Cause::MISSING, "step {} is a gap for a false reason: {}",
            window.steps.first, gap.reason());
    const bool has_late_ranks = !evidence_.has_true_times();
    require(may_fill && (evidence_.is_overdue(reached()) ||
                         (has_late_ranks && evidence_.scenario.settings.deadline_seconds < 900)),
            "step {} was given up although its rows could have waited", window.steps.first);
  }

  Apart apart_of(const query::Window& window) const {
    const query::Gap& gap = *window.gap;
    Apart apart{window.steps};
    for (const Process& process : processes_) {
      if ((gap.more_missing || names(gap, process.rank)) && is_true_of(process, gap.cause))
        apart.followed_at = std::max(apart.followed_at, process.followed_at);
    }
    return apart;
  }

  std::optional<Apart> unseen_deaths_of(const query::Window& window) const {
    const bool may_be_ticks = follows_tick_ || (follows_gap_ && !next_own_step_);
    if (!may_be_ticks) return std::nullopt;
    Apart unseen{window.steps};
    std::multimap<Time, const Process*> by_last_sign;
    for (const Process& process : processes_) by_last_sign.emplace(last_sign_of(process), &process);
    for (const auto& [last_sign, dead] : by_last_sign) {
      const Process& process = *dead;
      // A later death goes on with the gap if an earlier one has made it reach so far.
      const bool is_saved_until_then =
          follows_gap_ || std::max(process.clock.time_at(places_[process.rank].ns),
                                   unseen.followed_at) >= last_sign - kTicksAgreeWithin;
      if (process.state == State::kDied && names(*window.gap, process.rank) &&
          is_saved_until_then && process.seen_dead_at - last_sign > kUnseenDeath)
        unseen.followed_at = std::max(unseen.followed_at, process.seen_dead_at);
    }
    return unseen.followed_at > 0s ? std::optional(unseen) : std::nullopt;
  }

  // The tick that is open when the agent comes spoils the two of the run's that it lies across, and
  // no later one. `end` is on the trace's clock.
  void check_end_of_apart(Time end, Time next_tick = {}) {
    const std::optional<Apart> apart = std::exchange(apart_, std::nullopt);
    if (!apart || evidence_.faults.reset_run_clock) return;
    const Time tick = (end - saved_until_) / static_cast<int64_t>(apart->steps.count);
    const Time overrun = life_of_run().first + end - apart->followed_at;
    // If ticks get longer after a gap, that lasts until one of the longer ones begins.
    const Time until_longer_tick = std::max(next_tick - tick, Time{});
    require(overrun <= 2 * tick + until_longer_tick + kTimesAgreeWithin,
            "the ticks from step {} on lie apart for {} ms after their agent came",
            apart->steps.first, overrun / 1ms);
  }

  // A death costs the one step that it cuts short, so each step of the gap needs one of its own.
  void charge_to_deaths(const query::Window& window) {
    const query::Gap& gap = *window.gap;
    std::multimap<size_t, uint32_t> deaths;  // Ranks, by the steps that they had ended.
    for (const Process& process : processes_) {
      if (process.state == State::kDied && (gap.more_missing || names(gap, process.rank)) &&
          !charged_.contains(process.rank))
        deaths.emplace(process.steps.size(), process.rank);
    }
    for (uint64_t step = window.steps.first; step < window.steps.end(); ++step) {
      const auto death = next_own_step_ ? deaths.find((*next_own_step_)++) : deaths.begin();
      require(death != deaths.end(), "step {} is lost to a death that did not cut it short", step);
      charged_.insert(deaths.extract(death).mapped());
    }
  }

  const Evidence& evidence_;
  const query::Trace& trace_;
  const std::deque<Process>& processes_;
  std::vector<Place> places_;  // By rank. While `follows_gap_`, those before that gap.
  ValuesByRank values_;
  std::optional<Stretch> stretch_;
  std::optional<Apart> apart_;  // If the latest window is such a gap.
  Time saved_until_{};          // On the trace's clock.
  std::set<uint32_t> charged_;  // The ranks whose deaths have cost a step.
  // The program's number for the next step. Empty in ticks, and after any gap but that of a death.
  std::optional<size_t> next_own_step_;
  Time longest_tick_{};
  bool follows_tick_ = false;
  bool follows_death_in_ticks_ = false;
  std::set<uint32_t> written_off_;  // The ranks of lost hosts that the windows have left behind.
  bool follows_hang_ = false;       // The last gap is of a rank that hangs.
  bool follows_lost_host_ = false;
  bool follows_gap_ = false;
  bool has_gap_ = false;
  bool has_ticks_ = false;
  bool has_own_steps_ = false;
};

}  // namespace

std::unique_ptr<LifeCheck> check_timed_lives(const Evidence& evidence) {
  return std::make_unique<TimedLifeCheck>(evidence);
}

}  // namespace laggard::sim
