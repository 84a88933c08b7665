#include "tree/owned_nodes.h"

#include <algorithm>

#include "format/manifest.h"
#include "tree/alerts/symptoms.h"
#include "tree/alerts/tile_watch.h"
#include "tree/census/whereabouts.h"
#include "tree/leaf/tile_task.h"
#include "tree/merge.h"
#include "tree/schedule/pace.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// Without a root, a leaf reports no more often than this.
constexpr net::Time kWaveTime = kHeartbeat / 2;

}  // namespace

void OwnedNodes::follow_plan(Plan::Change change) {
  awake_since_ = plan_.rests() ? net::kNoDeadline : std::min(awake_since_, io_.now());
  if (!change.owners && !change.settled) return;
  std::map<TreeNode, std::vector<HeardProcess>> cut_anew;
  for (auto& [node, owned] : nodes_) {
    const bool stays = plan_.has_tree() && plan_.tiling() == tiling_ && plan_.owner(node) == self_;
    if (!owned.tile || (stays && owned.tile->suits(plan_))) continue;
    const auto processes = owned.tile->lives().processes();
    if (stays) cut_anew[node].assign(processes.begin(), processes.end());
    spares_.keep(node.index, *std::exchange(owned.tile, std::nullopt));
  }
  spares_.follow(plan_, io_.now());
  if (change.owners) reassign();
  for (auto& [node, owned] : nodes_) {
    if (owned.tile && cut_anew.contains(node)) owned.tile->recall_last_words(cut_anew[node]);
    keep_watch(node, owned);
    if (owned.tile) owned.tile->release(plan_.released());
    if (owned.tile && plan_.wire().has_opening()) owned.tile->admit_only(plan_.wire().opening());
    owned.answers.forget_steps_below(plan_.released());
    report(node, owned, /*is_wave=*/owned.tile && change.owners);
  }
}

// Tiles that stay keep their rows and answers, unless the rows must be cut anew. Everything
// else belongs to the old plan, and is forgotten.
void OwnedNodes::reassign() {
  auto old = std::exchange(nodes_, {});
  below_.clear();
  above_.clear();
  heartbeat_ = 0;
  assigned_at_ = io_.now();
  if (!plan_.has_tree()) return;
  const bool same_tiles = plan_.tiling() == tiling_;
  const Tiling tiling = tiling_ = plan_.tiling();
  for (uint32_t level = 0; level <= tiling.top().level; ++level) {
    for (uint32_t index = 0; index < tiling.nodes_at(level); ++index) {
      const TreeNode node{level, index};
      if (plan_.owner(node) != self_) continue;
      OwnedNode& owned = nodes_[node];
      owned.reported.complete = plan_.released();
      owned.wave_at = io_.now() - kWaveTime;
      if (node != tiling.top()) above_.insert(plan_.owner(tiling.parent(node)));
      for (const TreeNode child : tiling.children(node)) {
        owned.children.push_back({child, no_progress(tiling.ranks_of(child)), io_.now(), {}});
        if (plan_.owner(child) != self_) below_.insert(plan_.owner(child));
      }
      if (same_tiles && old.contains(node)) owned.watch = std::move(old[node].watch);
      if (level == 0 && old.contains(node) && old[node].tile) {
        owned.tile = std::move(old[node].tile);
        owned.tile->widen_credit(plan_.credit_steps());
        owned.answers = std::move(old[node].answers);
      } else if (level == 0) {
        owned.tile.emplace(spares_.take_over(index, plan_));
      }
    }
  }
  above_.erase(self_);
  // This opens the connections, which the first task would otherwise wait for.
  for (const uint32_t aggregator : below_) outbox_.to_aggregator(aggregator, {});
}

// An inner node reports when all its children have, so here only if one of them has not.
void OwnedNodes::on_heartbeat(uint64_t serial) {
  const bool is_new = std::exchange(heartbeat_, serial) != serial;
  const net::Time now = io_.now();
  for (auto& [node, owned] : nodes_) {
    if (owned.tile ? is_new || now - owned.wave_at >= kWaveTime
                   : awake_after(owned.wave_at) >= kBeat + kLate)
      report(node, owned, /*is_wave=*/true);
    if (owned.gathering && now - owned.asked_at >= kTaskRetry) ask_children(owned);
  }
}

void OwnedNodes::take_roll(const format::Roll& roll) {
  for (auto& [node, owned] : nodes_) {
    if (owned.tile) owned.tile->take_roll(roll);
  }
}

net::Time OwnedNodes::awake_after(net::Time time) const {
  return io_.now() - std::min(io_.now(), std::max(time, awake_since_));
}

// In a rest, and until they can have heard of its end, agents may be silent for a long beat more.
net::Time OwnedNodes::roll_call_at() const {
  return io_.now() - (plan_.awake_for(io_.now()) < kHeartbeat ? kLongBeat : 0s);
}

// Processes that wait for room are no real run.
void OwnedNodes::keep_watch(TreeNode node, OwnedNode& owned) {
  if (!alerts_ || !owned.tile || !owned.tile->lives().may_drop()) return;
  if (!owned.watch) owned.watch = std::make_shared<TileWatch>(owned.tile->ranks(), tiling_.tiles());
  // A program that marks no steps has no other rows in its first two minutes.
  const auto has_no_step = [](const HeardProcess& process) { return process.recorded == 0; };
  const TileBuffer* const standby = spares_.standby(node.index, plan_);
  const bool stands_by =
      standby && std::ranges::all_of(owned.tile->lives().processes(), has_no_step);
  owned.watch->read(stands_by ? *standby : *owned.tile, roll_call_at());
}

wire::Credit OwnedNodes::take_rows(wire::Rows rows) {
  wire::Credit credit;
  credit.set_tile(rows.tile());
  credit.set_serial(rows.serial());
  const auto found = nodes_.find({0, rows.tile()});
  if (rows.has_standby() && (rows.is_spare() || found != nodes_.end()))
    credit.set_lacks_standby(
        !spares_.take_standby(rows.tile(), std::move(*rows.mutable_standby()), plan_, io_.now()));
  if (found == nodes_.end()) {
    if (rows.is_spare()) spares_.take(std::move(rows), plan_, io_.now(), credit);
    return credit;
  }
  OwnedNode& owned = found->second;
  const bool may_end =
      rows.flush_through() > plan_.released() || owned.reported.flush_through > 0 ||
      std::ranges::any_of(rows.batches(),
                          [](const auto& batch) { return batch.state() != wire::Rows::RUNNING; });
  const bool presses = !owned.reported.is_pressed && is_pressed(rows.pace(), plan_.schedule());
  owned.tile->take(std::move(rows), io_.now(), credit);
  // Finding the milestone means looking at every rank of the tile.
  const auto is_in_later_block = [&](uint64_t step) {
    return plan_.block_start(step) > owned.reported.complete;
  };
  if (may_end || presses || std::ranges::any_of(credit.next_steps(), is_in_later_block))
    report(found->first, owned, /*is_wave=*/false);
  owned.answers.work_ahead(*owned.tile, worker(found->first, *owned.tile));
  return credit;
}

void OwnedNodes::take_progress(const wire::Progress& progress) {
  const TreeNode node = node_of(progress.node());
  Child* child = find_child(node);
  if (!child) return;
  child->progress = progress;
  child->heard_at = io_.now();
  const TreeNode parent = tiling_.parent(node);
  OwnedNode& owned = nodes_.at(parent);
  uint64_t answered = UINT64_MAX;
  for (const Child& each : owned.children) {
    if (!each.progress.has_node()) return report(parent, owned, /*is_wave=*/false);
    answered = std::min(answered, each.progress.heartbeat());
  }
  report(parent, owned, /*is_wave=*/std::exchange(owned.heartbeat, answered) != answered);
}

OwnedNodes::Child* OwnedNodes::find_child(TreeNode node) {
  const auto parent = nodes_.find(tiling_.parent(node));
  if (parent == nodes_.end()) return nullptr;
  auto& children = parent->second.children;
  const auto child = std::ranges::find(children, node, &Child::node);
  return child == children.end() ? nullptr : &*child;
}

// All but the whereabouts and the symptoms, which take long to gather.
wire::Progress OwnedNodes::progress_of(const OwnedNode& owned) const {
  // The roll can tell a new leaf of an end sooner than the agent or the segment that has its tail.
  const bool awaits_tails = io_.now() - assigned_at_ < kSilence;
  if (owned.tile) return owned.tile->lives().progress(roll_call_at(), awaits_tails);
  wire::Progress progress = owned.children.front().progress;
  progress.clear_whereabouts();
  progress.clear_symptoms();
  for (const Child& child : std::span(owned.children).subspan(1))
    merge_progress(progress, child.progress);
  return progress;
}

// Outside a wave, only a new milestone goes up.
void OwnedNodes::report(TreeNode node, OwnedNode& owned, bool is_wave) {
  wire::Message message;
  wire::Progress& progress = *message.mutable_progress() = progress_of(owned);
  owned.has_silent_ranks = progress.silent() > 0;
  Milestone milestone{progress.complete(), progress.flush_through(), progress.running() == 0,
                      is_pressed(progress.pace(), plan_.schedule())};
  if (milestone.flush_through <= plan_.released()) milestone.flush_through = 0;
  if (!milestone.all_ended && milestone.flush_through == 0)
    milestone.complete = plan_.block_start(milestone.complete);
  if (std::exchange(owned.reported, milestone) == milestone && !is_wave) return;
  if (is_wave) owned.wave_at = io_.now();

  for (const Child& child : owned.children) {
    join_whereabouts(progress, child.progress);
    join_symptoms(*progress.mutable_symptoms(), child.progress.symptoms());
  }
  // A block waits for a milestone, so rows are not read then.
  if (is_wave) keep_watch(node, owned);
  if (owned.watch) {
    *progress.mutable_symptoms() =
        owned.watch->symptoms(owned.tile->lives().processes(), *alerts_, io_.now(), roll_call_at());
  }
  if (owned.tile) {
    list_whereabouts(owned.tile->lives(), roll_call_at(), progress);
    progress.set_heartbeat(heartbeat_);
  }
  join_own_time(*progress.mutable_aggregators(),
                own_time_.read(io_.processor_time(), plan_.released()));
  *progress.mutable_node() = to_wire(node);
  progress.set_working_on(owned.gathering || (owned.answer && !*owned.answer) ? owned.job : 0);
  to_parent(node, std::move(message));
}

void OwnedNodes::take_task(wire::Task task) {
  if (format::tiling_of(task.header()) != tiling_) return;
  const TreeNode node = node_of(task.node());
  const uint64_t job = task.job();
  const std::vector<uint32_t> siblings(task.siblings().begin(), task.siblings().end());
  task.clear_siblings();
  task.clear_job();
  for (const uint32_t index : siblings) start_task({node.level, index}, job, task);
  start_task(node, job, std::move(task));
}

void OwnedNodes::start_task(TreeNode node, uint64_t job, wire::Task task) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  OwnedNode& owned = found->second;
  if (job == owned.job) send_answer(node, owned);
  if (job <= owned.job) return;

  owned.job = job;
  owned.timer = TaskTimer(io_.now());
  *task.mutable_node() = to_wire(node);
  if (!owned.tile) {
    for (Child& child : owned.children) child.result.reset();
    owned.answer.reset();
    owned.gathering = std::move(task);
    return ask_children(owned);
  }
  owned.tile->take_roll(task.roll());
  owned.answer = owned.answers.take(task, *owned.tile, worker(node, *owned.tile));
  send_answer(node, owned);
  owned.answers.work_ahead(*owned.tile, worker(node, *owned.tile));
}

TileAnswers::Start OwnedNodes::worker(TreeNode node, const TileBuffer& tile) {
  return [this, node, &tile](const wire::Task& task, std::shared_ptr<Answer> answer) {
    std::optional<TileView> frozen = tile.view(steps_of(task));
    if (frozen) frozen->taken_at = roll_call_at();
    compute(node, std::move(answer), [view = std::move(frozen), task] {
      return view ? do_tile_task(task, *view) : wire::Result{};
    });
  };
}

// A task may be large, so each aggregator gets one copy, and none for a child that is at work on
// it.
void OwnedNodes::ask_children(OwnedNode& owned) {
  owned.asked_at = io_.now();
  std::map<uint32_t, wire::Message> messages;
  for (const Child& child : owned.children) {
    if (child.result || child.progress.working_on() == owned.job) continue;
    const auto [entry, is_new] = messages.try_emplace(plan_.owner(child.node));
    wire::Task& task = *entry->second.mutable_task();
    if (is_new) {
      task = *owned.gathering;
      task.set_job(owned.job);
      *task.mutable_node() = to_wire(child.node);
    } else {
      task.add_siblings(child.node.index);
    }
  }
  for (auto& [aggregator, message] : messages)
    outbox_.to_aggregator(aggregator, std::move(message));
}

// A parent joins exactly one result from each child, and its children partition its ranks.
void OwnedNodes::take_result(wire::Result result) {
  Child* child = find_child(node_of(result.node()));
  if (!child) return;
  const TreeNode node = tiling_.parent(child->node);
  OwnedNode& owned = nodes_.at(node);
  if (!owned.gathering || result.job() != owned.job) return;
  if (result.outcome_case() == wire::Result::OUTCOME_NOT_SET) {
    owned.gathering.reset();
    owned.answer = std::make_shared<Answer>(std::in_place);
    return send_answer(node, owned);
  }
  if (!child->result) owned.timer.note_child(result.delays(), io_.now());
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
  owned.answer = std::make_shared<Answer>();
  compute(node, owned.answer,
          [task = *std::exchange(owned.gathering, {}), results = std::move(results)]() mutable {
            return join_results(task, results);
          });
}

void OwnedNodes::compute(TreeNode node, std::shared_ptr<Answer> answer,
                         std::function<wire::Result()> work) {
  const auto result = std::make_shared<wire::Result>();
  outbox_.offload([result, work = std::move(work)] { *result = work(); },
                  [this, result, node, answer = std::move(answer)] {
                    *answer = std::move(*result);
                    const auto found = nodes_.find(node);
                    if (found != nodes_.end() && found->second.answer == answer)
                      send_answer(node, found->second);
                  });
}

// Does nothing until there is one.
void OwnedNodes::send_answer(TreeNode node, OwnedNode& owned) {
  if (!owned.answer || !*owned.answer) return;
  wire::Message message;
  wire::Result& result = *message.mutable_result();
  // The top node's result cannot be lost on its way, and is by far the largest.
  if (node == tiling_.top()) {
    result = std::move(**std::exchange(owned.answer, nullptr));
  } else {
    result = **owned.answer;
  }
  *result.mutable_node() = to_wire(node);
  result.set_job(owned.job);
  *result.mutable_delays() = owned.timer.delays(io_.now());
  to_parent(node, std::move(message));
}

// The top node reports to the root, which is its own aggregator.
void OwnedNodes::to_parent(TreeNode node, wire::Message message) {
  const uint32_t to = node == tiling_.top() ? self_ : plan_.owner(tiling_.parent(node));
  outbox_.to_aggregator(to, std::move(message));
}

std::optional<uint32_t> OwnedNodes::missed_child(net::Time patience) const {
  const net::Time opening = plan_.released() == 0 ? kOpening : opening_after_move(tiling_.ranks);
  for (const auto& [node, owned] : nodes_) {
    for (const Child& child : owned.children) {
      const net::Time excused = child.progress.has_node() ? 0s : opening;
      if (awake_after(child.heard_at) > patience + excused) return plan_.owner(child.node);
    }
  }
  return std::nullopt;
}

void OwnedNodes::discount_pause() {
  for (auto& [node, owned] : nodes_) {
    for (Child& child : owned.children) child.heard_at = io_.now();
  }
}

std::vector<RankRange> OwnedNodes::tiles_with_silent_ranks() const {
  std::vector<RankRange> tiles;
  for (const auto& [node, owned] : nodes_) {
    if (owned.tile && owned.has_silent_ranks) tiles.push_back(tiling_.ranks_of(node));
  }
  return tiles;
}

std::vector<TileBuffer*> OwnedNodes::held_rows() {
  std::vector<TileBuffer*> tiles;
  for (auto& [node, owned] : nodes_) {
    if (owned.tile) tiles.push_back(&*owned.tile);
  }
  for (auto& [index, tile] : spares_.all()) tiles.push_back(&tile);
  return tiles;
}

bool OwnedNodes::have_reports_since(int64_t run_clock_ns) const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    return has_reports_since(progress_of(entry.second), run_clock_ns);
  });
}

const HeardProcess* OwnedNodes::process_of(uint32_t rank) const {
  if (rank >= tiling_.ranks) return nullptr;
  const auto found = nodes_.find({0, tiling_.tile_of(rank)});
  if (found == nodes_.end() || !found->second.tile) return nullptr;
  return &found->second.tile->lives().processes()[rank - tiling_.ranks_of(found->first).first];
}

uint64_t OwnedNodes::recorded_steps() const {
  uint64_t steps = 0;
  for (const auto& [node, owned] : nodes_) steps = std::max(steps, progress_of(owned).recorded());
  return steps;
}

}  // namespace laggard::tree
