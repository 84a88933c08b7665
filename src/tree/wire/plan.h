// A plan says which aggregator does each tree node's work, and how far the run is settled. Everyone
// derives the same owners from it, and everyone passes on the newest that they have seen.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "model/limits.h"
#include "model/tiling.h"
#include "net/cluster.h"
#include "tree/schedule/pace.h"
#include "tree/schedule/run_clock.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// Past every real step, with room to add to it.
inline constexpr uint64_t kNever = uint64_t{1} << 62;

// In place of the clock's starter, whose calendar may have been set since.
inline constexpr uint32_t kClockIsInUse = UINT32_MAX;

// Of a rest.
inline constexpr int64_t kNoEnd = INT64_MAX;

inline TreeNode node_of(const wire::Node& node) { return {node.level(), node.index()}; }
wire::Node to_wire(TreeNode node);
inline StepRange steps_of(const wire::Task& task) {
  return {task.block().first_step(), task.end_step() - task.block().first_step()};
}

inline bool keeps_rows(const wire::Plan& plan) {
  return plan.keeps_rows() ||
         (plan.saved_through() < plan.keeps_rows_until() && plan.released() != kNever);
}

// Roles that were started by hand know their job by this. It is zero under `laggard run`.
inline uint32_t digest_of_own_aggregators(const net::Cluster& cluster) {
  return cluster.run_identity.empty() && cluster.supervisor.empty()
             ? net::digest_of(cluster.aggregators)
             : 0;
}
// Unless both name some, and they differ.
inline bool names_aggregators(const wire::Plan& plan, uint32_t own) {
  return own == 0 || (plan.aggregators() == 0 && plan.roots_aggregators() == 0) ||
         own == plan.aggregators() || own == plan.roots_aggregators();
}
// Whether a ring that was opened then may be of that launch. One that cannot be read tells no time.
inline bool opens(const wire::Opening& opening, int64_t opened_unix_ns) {
  return opened_unix_ns == 0 ||
         (opened_unix_ns >= opening.first_ns() && opened_unix_ns <= opening.last_ns());
}

class Plan {
 public:
  // How much of a plan was news.
  struct Change {
    bool owners = false;
    bool failover = false;  // They are new because the root or the absent aggregators are.
    bool settled = false;
    bool rest = false;  // One has begun, or will end sooner.
    bool addresses = false;
  };

  explicit Plan(uint32_t aggregators) : aggregators_(aggregators) {}

  // Takes from `other` what is newer. Ignores one that is malformed.
  Change learn(const wire::Plan& other);
  // A namesake may have the same secret. Nothing in a message with its plan may be believed. Until
  // this has learnt a plan, only `own_aggregators` can tell.
  bool is_of_another_job(const wire::Plan& other, uint32_t own_aggregators = 0) const;
  // Puts in the addresses of the roles that have moved.
  void relocate(net::Cluster& cluster) const;

  const wire::Plan& wire() const { return plan_; }
  // Work done under one set of owners counts under no other, so a moved tile cannot count twice.
  bool has_same_owners(const wire::Plan& other) const;
  bool has_tree() const { return plan_.ranks() != 0; }
  Tiling tiling() const { return {plan_.ranks(), plan_.tile_ranks(), plan_.fan_in()}; }
  uint32_t owner(TreeNode node) const;
  // Who would get the tile if its owner's rack were lost, or its host if no other rack has an
  // aggregator. None if no other host has one.
  std::optional<uint32_t> heir(uint32_t tile, const net::Cluster& cluster) const;
  // Whether all hosts send their rows there too. A larger run cannot spare the time.
  bool heir_has_all_rows() const { return tiling().tiles() == 1; }
  // Those that would stand for root first.
  std::vector<uint32_t> successors() const;
  // Who would get the node if its owner alone failed.
  uint32_t stand_in(TreeNode node) const;
  // With whom that aggregator would then have to speak.
  std::set<uint32_t> peers_after_a_failure(uint32_t aggregator) const;
  bool has_nodes(uint32_t aggregator) const {
    return aggregator < busy_.size() && busy_[aggregator];
  }
  uint64_t released() const { return plan_.released(); }
  bool ended() const { return plan_.ended(); }
  Schedule schedule() const { return schedule_of(plan_.schedule()); }
  // Whether rows that were cut by that schedule may yet be saved in place of the present one's.
  bool may_fall_back_to(const Schedule& other) const {
    return plan_.has_fallback() && released() == plan_.fallback().first_step() &&
           schedule_of(plan_.fallback().schedule()) == other;
  }
  // The ticks that agents send while the run waits for a step, if any.
  std::optional<Schedule> standby() const {
    if (!plan_.fallback().is_standby() || schedule().by_clock()) return std::nullopt;
    const Schedule ticks = schedule_of(plan_.fallback().schedule());
    return may_fall_back_to(ticks) ? std::optional(ticks) : std::nullopt;
  }
  // A leaf takes rows this far past the settled steps: one block to code while the next arrives.
  uint64_t credit_steps() const {
    return uint64_t{2} * std::clamp(plan_.widest_block_steps(), kBlockSteps, kMaxWideBlockSteps);
  }
  // While the next block waits for another rank, it takes them this far, so that a lost host's lead
  // outlives it. Of 40 regions, all tiles together then hold 80 MB at most.
  uint64_t lead_steps() const {
    constexpr uint64_t kMostRows = 512 * 1024;
    const uint64_t steps = has_tree() && !schedule().by_clock() ? kMostRows / plan_.ranks() : 0;
    return std::max(std::min<uint64_t>(steps, kMaxWideBlockSteps), credit_steps());
  }

  // The last step up to `step` at which a block will probably begin. Nothing waits for other steps.
  uint64_t block_start(uint64_t step) const;
  uint64_t block_steps() const { return std::max(plan_.block_steps(), 1U); }

  // Whether the run is in a rest that nobody has set an end to.
  bool rests() const { return plan_.rest().until_ns() == kNoEnd; }
  // Since the last rest ended, and zero until it has.
  net::Time awake_for(net::Time now) const;
  // When the agents next send their rows unasked.
  net::Time next_report(net::Time now) const;
  // What to learn so that the rest, if there is one, ends at that time or before.
  wire::Plan roused(net::Time at) const;

  // It travels with the plan.
  RunClock& clock() { return clock_; }
  const RunClock& clock() const { return clock_; }

 private:
  bool is_valid(const wire::Plan& other) const;
  bool learn_moves(const wire::Plan& other);
  bool learn_rest(const wire::Plan& other);
  uint32_t middle_tile(TreeNode node) const;
  uint32_t home_of(uint32_t tile) const;
  uint32_t owner_among(uint32_t tile, std::span<const uint32_t> present) const;

  uint32_t aggregators_;
  wire::Plan plan_;
  RunClock clock_;
  std::vector<uint32_t> present_;
  std::vector<bool> busy_;  // By aggregator: it has a node.
};

bool share_a_host(std::string_view one, std::string_view other);

// Puts the run's name and the sender's plan and clock on a message, and sends it.
void post(net::Io& io, const net::Address& to, const std::string& run, const Plan& plan,
          wire::Message message);
// The same without the plan, for a peer whose question had the very same one.
void post_without_plan(net::Io& io, const net::Address& to, const std::string& run,
                       const Plan& plan, wire::Message message);
// Empty unless `bytes` is a message of that run.
std::optional<wire::Message> open_message(net::Service service, std::string_view bytes,
                                          const std::string& run);

}  // namespace laggard::tree
