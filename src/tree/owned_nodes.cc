#include "tree/owned_nodes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "format/manifest.h"
#include "tree/merge.h"
#include "tree/tile_task.h"
#include "tree/timing.h"
#include "tree/whereabouts.h"

namespace laggard::tree {

void OwnedNodes::follow_plan(Plan::Change change) {
  if (change.owners) reassign();
  for (auto& [node, owned] : nodes_) {
    if (owned.tile) owned.tile->release(plan_.released());
    report(node, owned, change.owners);
  }
}

// Tiles that stay keep their rows, unless those are now cut otherwise. Everything else belongs to
// the old plan, and is forgotten.
void OwnedNodes::reassign() {
  auto old = std::exchange(nodes_, {});
  if (!plan_.has_tree()) return;
  const Tiling tiling = plan_.tiling();
  const bool same_tiles = std::exchange(tiling_, tiling) == tiling;
  for (uint32_t level = 0; level <= tiling.top().level; ++level) {
    for (uint32_t index = 0; index < tiling.nodes_at(level); ++index) {
      const TreeNode node{level, index};
      if (plan_.owner(node) != self_) continue;
      OwnedNode& owned = nodes_[node];
      for (const TreeNode child : tiling.children(node)) {
        owned.children.push_back({child, no_progress(tiling.ranks_of(child)), io_.now(), {}});
      }
      if (level == 0 && same_tiles && old.contains(node) && old[node].tile->suits(plan_)) {
        owned.tile = std::move(old[node].tile);
      } else if (level == 0) {
        owned.tile.emplace(tiling.ranks_of(node), plan_);
      }
    }
  }
}

void OwnedNodes::on_tick() {
  const net::Time now = io_.now();
  for (auto& [node, owned] : nodes_) {
    if (now - owned.reported_at >= kHeartbeat) report(node, owned, true);
    if (owned.gathering && now - owned.asked_at >= kTaskRetry) ask_children(owned);
  }
}

wire::Credit OwnedNodes::take_rows(wire::Rows rows) {
  wire::Credit credit;
  credit.set_tile(rows.tile());
  credit.set_serial(rows.serial());
  const auto found = nodes_.find({0, rows.tile()});
  if (found != nodes_.end()) {
    OwnedNode& owned = found->second;
    owned.tile->take(std::move(rows), io_.now(), credit);
    report(found->first, owned, false);
  }
  return credit;
}

void OwnedNodes::take_progress(const wire::Progress& progress) {
  const TreeNode node = node_of(progress.node());
  Child* child = find_child(node);
  if (!child) return;
  child->progress = progress;
  child->heard_at = io_.now();
  const TreeNode parent = tiling_.parent(node);
  report(parent, nodes_.at(parent), false);
}

OwnedNodes::Child* OwnedNodes::find_child(TreeNode node) {
  const auto parent = nodes_.find(tiling_.parent(node));
  if (parent == nodes_.end()) return nullptr;
  auto& children = parent->second.children;
  const auto child = std::ranges::find(children, node, &Child::node);
  return child == children.end() ? nullptr : &*child;
}

void OwnedNodes::report(TreeNode node, OwnedNode& owned, bool even_if_unchanged) {
  wire::Message message;
  wire::Progress& progress = *message.mutable_progress();
  progress = owned.tile ? owned.tile->progress(io_.now()) : owned.children.front().progress;
  for (size_t i = 1; i < owned.children.size(); ++i) {
    merge_progress(progress, owned.children[i].progress);
  }
  const std::pair news(progress.complete(), progress.running() == 0);
  if (std::exchange(owned.reported, news) == news && !even_if_unchanged) return;
  owned.reported_at = io_.now();
  if (owned.tile) list_whereabouts(*owned.tile, io_.now(), progress);
  *progress.mutable_node() = to_wire(node);
  to_parent(node, std::move(message));
}

void OwnedNodes::take_task(wire::Task task) {
  const TreeNode node = node_of(task.node());
  const auto found = nodes_.find(node);
  if (found == nodes_.end() || format::tiling_of(task.header()) != tiling_) return;
  OwnedNode& owned = found->second;
  if (task.job() == owned.job && owned.result) answer(node, owned, *owned.result);
  if (task.job() <= owned.job) return;

  owned.job = task.job();
  owned.result.reset();
  if (!owned.tile) {
    for (Child& child : owned.children) child.result.reset();
    owned.gathering = std::move(task);
    return ask_children(owned);
  }
  const uint64_t first = task.block().first_step();
  auto view = owned.tile->view({first, task.end_step() - first});
  if (!view) return answer(node, owned, {});
  compute(node,
          [task = std::move(task), view = std::move(*view)] { return do_tile_task(task, view); });
}

void OwnedNodes::ask_children(OwnedNode& owned) {
  owned.asked_at = io_.now();
  for (const Child& child : owned.children) {
    if (child.result) continue;
    wire::Message message;
    *message.mutable_task() = *owned.gathering;
    *message.mutable_task()->mutable_node() = to_wire(child.node);
    outbox_.to_aggregator(plan_.owner(child.node), std::move(message));
  }
}

// A parent joins exactly one result from each child, and its children partition its ranks.
void OwnedNodes::take_result(wire::Result result) {
  Child* child = find_child(node_of(result.node()));
  if (!child) return;
  const TreeNode node = tiling_.parent(child->node);
  OwnedNode& owned = nodes_.at(node);
  if (!owned.gathering || result.job() != owned.job) return;
  if (result.outcome_case() == wire::Result::OUTCOME_NOT_SET) return answer(node, owned, {});
  child->result = std::move(result);

  uint64_t coded_bytes = 0;
  for (const Child& each : owned.children) {
    if (each.result) coded_bytes += each.result->coded().bytes();
  }
  if (coded_bytes > owned.gathering->encode().byte_limit()) {
    for (Child& each : owned.children) {
      if (each.result)
        each.result->mutable_coded()->mutable_sections()->DeleteSubrange(
            0, each.result->coded().sections_size());
    }
  }
  if (!std::ranges::all_of(owned.children, [](const Child& each) { return !!each.result; })) return;

  std::vector<wire::Result> results;
  for (Child& each : owned.children) results.push_back(*std::exchange(each.result, {}));
  compute(node, [task = *std::exchange(owned.gathering, {}),
                 results = std::move(results)]() mutable { return join_results(task, results); });
}

void OwnedNodes::compute(TreeNode node, std::function<wire::Result()> work) {
  const auto result = std::make_shared<wire::Result>();
  outbox_.offload(
      [result, work = std::move(work)] {
        try {
          *result = work();
        } catch (const std::exception& error) {
          spdlog::warn("a block must start again: {}", error.what());
        }
      },
      [this, result, node, plan = plan_.wire(), job = nodes_.at(node).job] {
        if (!plan_.has_same_owners(plan) || nodes_.at(node).job != job) return;
        answer(node, nodes_.at(node), std::move(*result));
      });
}

void OwnedNodes::answer(TreeNode node, OwnedNode& owned, wire::Result result) {
  *result.mutable_node() = to_wire(node);
  result.set_job(owned.job);
  owned.gathering.reset();
  // The top node's result cannot be lost on its way, and is by far the largest.
  if (node != tiling_.top()) owned.result = result;
  wire::Message message;
  *message.mutable_result() = std::move(result);
  to_parent(node, std::move(message));
}

// The top node reports to the root, which is its own aggregator.
void OwnedNodes::to_parent(TreeNode node, wire::Message message) {
  const uint32_t to = node == tiling_.top() ? self_ : plan_.owner(tiling_.parent(node));
  outbox_.to_aggregator(to, std::move(message));
}

std::optional<uint32_t> OwnedNodes::missed_child() const {
  for (const auto& [node, owned] : nodes_) {
    for (const Child& child : owned.children) {
      if (io_.now() - child.heard_at > kSuspicion) return plan_.owner(child.node);
    }
  }
  return std::nullopt;
}

void OwnedNodes::discount_pause() {
  for (auto& [node, owned] : nodes_) {
    for (Child& child : owned.children) child.heard_at = io_.now();
  }
}

uint64_t OwnedNodes::recorded_steps() const {
  uint64_t steps = 0;
  for (const auto& [node, owned] : nodes_) {
    if (owned.tile) steps = std::max(steps, owned.tile->progress(io_.now()).recorded());
    for (const Child& child : owned.children) steps = std::max(steps, child.progress.recorded());
  }
  return steps;
}

}  // namespace laggard::tree
