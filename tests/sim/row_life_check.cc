// The lives of processes that hand in rows. The trace's steps are theirs, so each step's values and
// each reason for its lack are known beforehand.
#include <algorithm>

#include "format/process_facts.h"
#include "sim/life_check.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

using Cause = format::Gap;
using State = Truth::State;

class RowLifeCheck final : public LifeCheck {
 public:
  explicit RowLifeCheck(const Evidence& evidence) : evidence_(evidence) {}

  void take_gap(const query::Window& window) override {
    for (uint64_t step = window.steps.first; step < window.steps.end(); ++step)
      check_gap(step, *window.gap);
  }

  void take_saved(const query::Window& window, const query::BlockReader& /*reader*/) override {
    for (uint64_t i = 0; i < window.steps.count; ++i) {
      const uint64_t step = window.steps.first + i;
      require(evidence_.trace.times(window)[i].label == Process::label_of(step),
              "step {} has a wrong label", step);
      for (const Process& process : evidence_.processes()) {
        require(evidence_.trace.presence().has(process.rank, step) == (step < process.steps.size()),
                "the presence of rank {} in step {} is wrong", process.rank, step);
      }
    }
  }

  ValuesByRank truth_of(StepRange steps) const override {
    ValuesByRank truth;
    for (const Process& process : evidence_.processes()) {
      Values& ns = truth.emplace_back();
      for (uint64_t step = steps.first; step < steps.end(); ++step) {
        require(true_lack(process, step) == Cause::UNKNOWN,
                "step {} is saved without the row of rank {}", step, process.rank);
        if (step < process.steps.size())
          std::ranges::transform(ns, process.steps[step].ns, ns.begin(), std::plus{});
      }
    }
    return truth;
  }

  void take_end() override {
    if (evidence_.trace.state() == "interrupted" && evidence_.may_be_cut_short()) return;
    uint64_t least = 0;
    for (const Process& process : evidence_.processes()) {
      if (!evidence_.host_of(process).is_lost()) least = std::max(least, process.steps.size());
    }
    const uint64_t steps = evidence_.trace.steps(), most = evidence_.application.longest_steps();
    require(least <= steps && steps <= most, "the trace has {} steps of {}", steps, most);
  }

 private:
  // Why the process can have no row for the step, or UNKNOWN. After a known end it owes none, but
  // for the step that a death cuts short.
  Cause::Cause true_lack(const Process& process, uint64_t step) const {
    const uint64_t steps = process.steps.size();
    if (step < steps) return process.steps[step].dropped ? Cause::RING_FULL : Cause::UNKNOWN;
    if (evidence_.is_written_off(process) && !evidence_.trace.presence().has(process.rank, step))
      return Cause::UNKNOWN;
    if (!process.has_known_end()) return Cause::MISSING;
    return process.state == State::kDied && step == steps ? process.cause_of_its_gap()
                                                          : Cause::UNKNOWN;
  }

  // The step's row, or the word that the process has ended before it.
  bool may_be_lost(const Process& process, uint64_t step) const {
    return evidence_.host_of(process).is_lost() &&
           evidence_.may_be_lost(process, step < process.steps.size()
                                              ? process.steps[step].ended_at
                                              : process.clock.time_at(process.end_ns));
  }

  void check_cost_of_loss(uint64_t step, const query::Gap& gap) const {
    Time first_ended = Time::max();
    for (const Process& process : evidence_.processes()) {
      if (step >= process.steps.size()) continue;
      first_ended = std::min(first_ended, process.steps[step].ended_at);
    }
    bool is_named = gap.more_missing;
    for (const Process& process : evidence_.processes()) {
      if (!names(gap, process.rank)) continue;
      const Host& host = evidence_.host_of(process);
      require(gap.cause != Cause::HOST_LOST || host.is_proven_gone(),
              "the gap at step {} says that the host of rank {} was lost", step, process.rank);
      is_named |=
          host.is_proven_gone() && (step >= process.steps.size() || may_be_lost(process, step));
      // Gaps that follow each other are joined, and may name a rank that hangs too.
      require(first_ended == Time::max() || first_ended <= evidence_.end_of_loss(host) ||
                  evidence_.was_in_reach(host, step) ||
                  (gap.cause == Cause::MISSING && evidence_.application.has_ends_without_proof()),
              "step {} is a gap long after its host was proven gone", step);
    }
    require(gap.cause != Cause::HOST_LOST || is_named,
            "step {} is a gap though its lost host had sent it", step);
  }

  // The roll speaks for ranks that are proven gone, so a gap may name only their host's others.
  bool names_a_lost_neighbour(const query::Gap& gap, const Process& process, uint64_t step) const {
    const Host& host = evidence_.host_of(process);
    if (!host.is_proven_gone()) return false;
    for (const Process& other : evidence_.processes()) {
      if (&evidence_.host_of(other) == &host && may_be_lost(other, step) && names(gap, other.rank))
        return true;
    }
    return false;
  }

  void check_gap(uint64_t step, const query::Gap& gap) const {
    const Scenario& scenario = evidence_.scenario;
    if (gap.cause == Cause::BUDGET) {
      return require(scenario.short_of_budget, "step {} is lost to an ample budget", step);
    }
    if (gap.cause == Cause::HOST_LOST || gap.cause == Cause::MISSING) check_cost_of_loss(step, gap);
    if (gap.cause == Cause::HOST_LOST) return;
    bool is_true = false, is_named = gap.more_missing, is_lacking = false, may_have_gone = false;
    Time first_ended = Time::max();
    for (const Process& process : evidence_.processes()) {
      const Cause::Cause lack = true_lack(process, step);
      if (step < process.steps.size())
        first_ended = std::min(first_ended, process.steps[step].ended_at);
      is_lacking |= lack == Cause::MISSING || format::is_of_an_end(lack);
      may_have_gone |= may_be_lost(process, step);
      if (lack != gap.cause) continue;
      is_true = true;
      is_named |= names(gap, process.rank) || names_a_lost_neighbour(gap, process, step);
    }
    require(!gap.missing.empty() && (!is_true || is_named), "the gap at step {} names wrong ranks",
            step);
    // A process that hangs holds up the steps after its last, and so may fill the others' rings.
    require(is_lacking || may_have_gone || first_ended < evidence_.faults.ended_at + kRecoveryTime,
            "step {} is a gap ({}) long after all faults ended", step, gap.reason());
    if (is_true) return;
    require(gap.cause == Cause::MISSING, "step {} is a gap for a false reason: {}", step,
            gap.reason());
    require(is_lacking || may_have_gone || evidence_.is_overdue(first_ended),
            "step {} was given up although its rows could have waited", step);
  }

  const Evidence& evidence_;
};

}  // namespace

std::unique_ptr<LifeCheck> check_lives_in_rows(const Evidence& evidence) {
  return std::make_unique<RowLifeCheck>(evidence);
}

}  // namespace laggard::sim
