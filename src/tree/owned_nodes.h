// The tree nodes that one aggregator works for. Moving one to another aggregator only takes a new
// plan: the agents send their rows again, and the rows that were here stay as spares. One thread.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "format/alerts.h"
#include "tree/leaf/spare_tiles.h"
#include "tree/leaf/tile_answers.h"
#include "tree/leaf/tile_buffer.h"
#include "tree/own_time.h"
#include "tree/root/block_times.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

class TileWatch;

// What nodes need from their aggregator.
class Outbox {
 public:
  virtual void to_aggregator(uint32_t index, wire::Message message) = 0;
  // Io::offload, after which messages to the aggregator itself are delivered. `work` may throw.
  virtual void offload(std::function<void()> work, std::function<void()> done) = 0;

 protected:
  ~Outbox() = default;
};

class OwnedNodes {
 public:
  // The leaves look for symptoms only if they are given the `alerts` of a live job.
  OwnedNodes(net::Io& io, Outbox& outbox, const Plan& plan, uint32_t self,
             const format::Alerts* alerts = nullptr)
      : io_(io), outbox_(outbox), plan_(plan), self_(self), alerts_(alerts) {}

  void follow_plan(Plan::Change change);
  // Reports progress and repeats lost tasks. Without a root, call it as if there were heartbeats.
  void on_heartbeat(uint64_t serial);
  void take_roll(const format::Roll& roll);
  // The other aggregators that have children of the nodes here.
  const std::set<uint32_t>& below() const { return below_; }
  // And those that have their parents.
  const std::set<uint32_t>& above() const { return above_; }
  wire::Credit take_rows(wire::Rows rows);
  // The next three must come from a sender with the same owners in its plan.
  void take_progress(const wire::Progress& progress);
  void take_task(wire::Task task);
  void take_result(wire::Result result);

  // The aggregator of a child that a node here has not heard from for so long.
  std::optional<uint32_t> missed_child(net::Time patience) const;
  // After a pause of this process, in which it could hear nobody.
  void discount_pause();
  // By the rank that is furthest on, of those under the nodes here.
  uint64_t recorded_steps() const;
  // As has_reports_since(), for all nodes here.
  bool have_reports_since(int64_t run_clock_ns) const;
  // The tiles here that wait for rows from an agent that is not heard.
  std::vector<RankRange> tiles_with_silent_ranks() const;
  // All rows that are here, by any schedule: those of the leaves and the spares.
  std::vector<TileBuffer*> held_rows();
  // Null unless a leaf here has that rank.
  const HeardProcess* process_of(uint32_t rank) const;

 private:
  struct Child {
    TreeNode node;
    wire::Progress progress;
    net::Time heard_at{};
    std::optional<wire::Result> result;
  };

  // The part of a node's progress that the root may be waiting for, so that it goes up at once.
  struct Milestone {
    uint64_t complete = 0;
    uint64_t flush_through = 0;
    bool all_ended = false;
    bool is_pressed = false;

    bool operator==(const Milestone&) const = default;
  };

  struct OwnedNode {
    std::optional<TileBuffer> tile;  // Of a leaf, as are the next two.
    TileAnswers answers;
    std::shared_ptr<TileWatch> watch;
    std::vector<Child> children;  // Of an inner node.
    Milestone reported;
    bool has_silent_ranks = false;
    net::Time wave_at{};                // When it last reported without a milestone.
    std::optional<uint64_t> heartbeat;  // The last that all its children answered.

    // The latest task. `gathering` holds it until the children have answered.
    uint64_t job = 0;
    std::optional<wire::Task> gathering;
    net::Time asked_at{};
    std::shared_ptr<Answer> answer;
    TaskTimer timer;
  };

  void reassign();
  net::Time awake_after(net::Time time) const;
  net::Time roll_call_at() const;
  // Lets a leaf's watch read its new rows.
  void keep_watch(TreeNode node, OwnedNode& owned);
  Child* find_child(TreeNode node);
  wire::Progress progress_of(const OwnedNode& owned) const;
  void report(TreeNode node, OwnedNode& owned, bool is_wave);
  void start_task(TreeNode node, uint64_t job, wire::Task task);
  void ask_children(OwnedNode& owned);
  TileAnswers::Start worker(TreeNode node, const TileBuffer& tile);
  void compute(TreeNode node, std::shared_ptr<Answer> answer, std::function<wire::Result()> work);
  void send_answer(TreeNode node, OwnedNode& owned);
  void to_parent(TreeNode node, wire::Message message);

  net::Io& io_;
  Outbox& outbox_;
  const Plan& plan_;
  const uint32_t self_;
  const format::Alerts* const alerts_;
  Tiling tiling_;
  std::map<TreeNode, OwnedNode> nodes_;
  SpareTiles spares_;
  std::set<uint32_t> below_;
  std::set<uint32_t> above_;
  net::Time awake_since_ = net::kAtOnce;  // When it heard that the last rest would end.
  net::Time assigned_at_{};
  uint64_t heartbeat_ = 0;
  OwnTime own_time_;
};

}  // namespace laggard::tree
