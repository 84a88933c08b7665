#include "tree/wire/plan.h"

#include <algorithm>
#include <functional>

#include "model/check.h"
#include "model/sequences.h"

namespace laggard::tree {

wire::Node to_wire(TreeNode node) {
  wire::Node message;
  message.set_level(node.level);
  message.set_index(node.index);
  return message;
}

Plan::Change Plan::learn(const wire::Plan& other) {
  if (!is_valid(other)) return {};
  const bool is_newer =
      std::pair(other.epoch(), other.version()) > std::pair(plan_.epoch(), plan_.version());
  const Change change{.owners = is_newer,
                      .failover = is_newer && (other.epoch() != plan_.epoch() ||
                                               !std::ranges::equal(other.absent(), plan_.absent())),
                      .settled = other.released() > released() || (other.ended() && !ended()),
                      .rest = learn_rest(other),
                      .addresses = learn_moves(other)};
  const uint64_t released = std::max(plan_.released(), other.released());
  const uint64_t saved_through = std::max(plan_.saved_through(), other.saved_through());
  const int64_t note_asked_ns = std::max(plan_.note_asked_ns(), other.note_asked_ns());
  const uint32_t clock_starter = std::max(plan_.clock_starter(), other.clock_starter());
  const bool clock_is_new = plan_.clock_is_new() || other.clock_is_new();
  const bool ended = plan_.ended() || other.ended();
  const bool keeps_rows = plan_.keeps_rows() || other.keeps_rows();
  const uint64_t keeps_until = std::max(plan_.keeps_rows_until(), other.keeps_rows_until());
  if (!plan_.has_opening() && other.has_opening()) *plan_.mutable_opening() = other.opening();
  if (!plan_.has_footing() && other.has_footing()) *plan_.mutable_footing() = other.footing();
  if (change.owners) {
    const wire::Plan before = std::exchange(plan_, other);
    *plan_.mutable_moves() = before.moves();
    *plan_.mutable_rest() = before.rest();
    if (before.has_opening()) *plan_.mutable_opening() = before.opening();
    if (before.has_footing()) *plan_.mutable_footing() = before.footing();
    present_.clear();
    for (uint32_t aggregator = 0; aggregator < aggregators_; ++aggregator) {
      if (!std::ranges::binary_search(plan_.absent(), aggregator)) present_.push_back(aggregator);
    }
    // Every inner node but the top lives with a tile.
    busy_.assign(aggregators_, false);
    busy_[plan_.root()] = true;
    for (uint32_t tile = 0; has_tree() && tile < tiling().tiles(); ++tile)
      busy_[owner({0, tile})] = true;
  }
  if (change.settled) plan_.set_block_steps(other.block_steps());
  plan_.set_released(released);
  plan_.set_saved_through(saved_through);
  plan_.set_note_asked_ns(note_asked_ns);
  plan_.set_clock_starter(clock_starter);
  plan_.set_clock_is_new(clock_is_new);
  plan_.set_ended(ended);
  plan_.set_keeps_rows(keeps_rows);
  plan_.set_keeps_rows_until(keeps_until);
  return change;
}

// A run that lost two disks begins anew under another identity, but with the same aggregators.
bool Plan::is_of_another_job(const wire::Plan& other, uint32_t own_aggregators) const {
  if (plan_.aggregators() == 0) return !names_aggregators(other, own_aggregators);
  if (other.aggregators() != 0) return other.aggregators() != plan_.aggregators();
  return !names_aggregators(other, plan_.aggregators()) &&  // Its root has no header yet.
         (own_aggregators == 0 || !names_aggregators(other, own_aggregators));
}

bool Plan::learn_moves(const wire::Plan& other) {
  const auto order = [](const wire::Move& move) {
    return std::pair(move.generation(), std::string_view(move.address()));
  };
  auto& moves = *plan_.mutable_moves();
  bool is_news = false;
  for (const wire::Move& move : other.moves()) {
    const auto known = std::ranges::lower_bound(moves, move.place(), {}, &wire::Move::place);
    if (known == moves.end() || known->place() != move.place()) {
      *moves.Add() = move;
      std::ranges::sort(moves.pointer_begin(), moves.pointer_end(), {}, &wire::Move::place);
    } else if (order(move) > order(*known)) {
      *known = move;
    } else {
      continue;
    }
    is_news = true;
  }
  return is_news;
}

void Plan::relocate(net::Cluster& cluster) const {
  const size_t stores = cluster.stores.size();
  for (const wire::Move& move : plan_.moves()) {
    if (move.place() < stores) {
      cluster.stores[move.place()] = move.address();
    } else if (move.place() - stores < cluster.aggregators.size()) {
      const size_t index = move.place() - stores;
      cluster.aggregators[index] = move.address();
      if (index < cluster.ranks_beside.size())
        cluster.ranks_beside[index] = {move.ranks_beside().first(), move.ranks_beside().count()};
      if (index < cluster.racks.size()) cluster.racks[index] = move.rack();
    }
  }
}

// An end that only comes a little sooner is not worth a message.
bool Plan::learn_rest(const wire::Plan& other) {
  if (other.rest().from_ns() < plan_.rest().from_ns()) return false;
  const wire::Rest before = std::exchange(*plan_.mutable_rest(), other.rest());
  if (plan_.rest().from_ns() > before.from_ns()) return true;
  plan_.mutable_rest()->set_until_ns(std::min(plan_.rest().until_ns(), before.until_ns()));
  return plan_.rest().until_ns() < before.until_ns() - kLate / 1ns;
}

net::Time Plan::awake_for(net::Time now) const {
  if (plan_.rest().from_ns() == 0) return net::kNoDeadline;
  return net::Time(clock_.ns_at(now) - std::min(clock_.ns_at(now), plan_.rest().until_ns()));
}

net::Time Plan::next_report(net::Time now) const {
  const net::Time left(plan_.rest().until_ns() - clock_.ns_at(now));
  return left > 0s ? now + std::min(left, clock_.next_beat(now, kLongBeat) - now)
                   : clock_.next_beat(now);
}

wire::Plan Plan::roused(net::Time at) const {
  wire::Plan plan;
  plan.mutable_rest()->set_from_ns(plan_.rest().from_ns());
  plan.mutable_rest()->set_until_ns(clock_.ns_at(at));
  return plan;
}

bool Plan::is_valid(const wire::Plan& other) const {
  const auto& absent = other.absent();
  const auto is_present = [&](const wire::Displaced& tile) {
    return tile.owner() < aggregators_ && !std::ranges::binary_search(absent, tile.owner());
  };
  return other.root() < aggregators_ && std::ranges::all_of(other.displaced(), is_present) &&
         std::ranges::is_sorted(other.displaced(), {}, &wire::Displaced::tile) &&
         other.released() <= kNever && other.rest().until_ns() >= 0 &&
         (other.ranks() == 0 ||
          Tiling{other.ranks(), other.tile_ranks(), other.fan_in()}.valid()) &&
         static_cast<uint32_t>(absent.size()) < aggregators_ &&
         std::ranges::adjacent_find(absent, std::greater_equal{}) == absent.end();
}

uint64_t Plan::block_start(uint64_t step) const {
  return step <= released() ? released() : step - (step - released()) % block_steps();
}

bool Plan::has_same_owners(const wire::Plan& other) const {
  return other.epoch() == plan_.epoch() && other.version() == plan_.version();
}

// An inner node lives with the tile in its middle, so most of its children's messages cross no
// link.
uint32_t Plan::owner(TreeNode node) const {
  LAGGARD_CHECK(has_tree() && !present_.empty());
  if (node == tiling().top()) return plan_.root();
  const uint32_t tile = middle_tile(node);
  const auto& displaced = plan_.displaced();
  const auto found = std::ranges::lower_bound(displaced, tile, {}, &wire::Displaced::tile);
  return found != displaced.end() && found->tile() == tile ? found->owner()
                                                           : owner_among(tile, present_);
}

// A tile leaves its home only while that aggregator is absent. Its second home does not depend on
// who else is, so the links that were opened ahead serve also when several fail at once.
uint32_t Plan::owner_among(uint32_t tile, std::span<const uint32_t> present) const {
  const uint32_t home = home_of(tile);
  if (std::ranges::binary_search(present, home)) return home;
  const uint32_t place = (tile + 1) % (aggregators_ - 1);
  const uint32_t second = place + (place >= home ? 1 : 0);
  return std::ranges::binary_search(present, second) ? second
                                                     : present[(tile + 1) % present.size()];
}

std::optional<uint32_t> Plan::heir(uint32_t tile, const net::Cluster& cluster) const {
  const uint32_t lost = owner({0, tile});
  const bool loses_rack = std::ranges::any_of(
      present_, [&](uint32_t index) { return cluster.are_in_two_racks(index, lost); });
  const auto is_left = [&](uint32_t index) {
    return loses_rack ? cluster.are_in_two_racks(index, lost)
                      : !share_a_host(cluster.aggregators[index], cluster.aggregators[lost]);
  };
  const std::vector<uint32_t> left = filtered(present_, is_left);
  if (left.empty()) return std::nullopt;
  // A run's only tile goes with the root, and the first that is left stands for root first.
  const bool follows_root = tiling().tiles() == 1 && !is_left(plan_.root());
  return follows_root ? left.front() : owner_among(tile, left);
}

std::vector<uint32_t> Plan::successors() const {
  constexpr size_t kMost = 3;  // The first two groups of candidates, after a root 0.
  std::vector<uint32_t> first;
  for (const uint32_t aggregator : present_) {
    if (aggregator != plan_.root() && first.size() < kMost) first.push_back(aggregator);
  }
  return first;
}

uint32_t Plan::stand_in(TreeNode node) const {
  const uint32_t failed = owner(node);
  if (present_.size() == 1) return failed;
  if (node == tiling().top() || tiling().tiles() == 1) return successors().front();
  std::vector<uint32_t> left = present_;
  std::erase(left, failed);
  return owner_among(middle_tile(node), left);
}

std::set<uint32_t> Plan::peers_after_a_failure(uint32_t aggregator) const {
  std::set<uint32_t> peers;
  const auto link = [&](uint32_t one, uint32_t other) {
    if (one == aggregator) peers.insert(other);
    if (other == aggregator) peers.insert(one);
  };
  for (const uint32_t successor : successors()) {
    for (const uint32_t other : present_) link(successor, other);
  }
  for (uint32_t level = 0; level < tiling().top().level; ++level) {
    for (uint32_t index = 0; index < tiling().nodes_at(level); ++index) {
      const TreeNode node{level, index}, parent = tiling().parent(node);
      link(stand_in(node), owner(node) == owner(parent) ? stand_in(parent) : owner(parent));
      link(owner(node), stand_in(parent));
    }
  }
  peers.erase(aggregator);
  return peers;
}

uint32_t Plan::middle_tile(TreeNode node) const {
  const RankRange ranks = tiling().ranks_of(node);
  return tiling().tile_of(ranks.first + ranks.count / 2);
}

// Each aggregator has a run of neighbouring tiles. Aggregator 0 starts as the root, so it comes
// last, and the longer runs first. A run's only tile is at home with the root, which saves a
// message each way for every task.
uint32_t Plan::home_of(uint32_t tile) const {
  const uint32_t tiles = tiling().tiles();
  if (tiles == 1) return plan_.root();
  const uint32_t each = tiles / aggregators_, longer_runs = tiles % aggregators_;
  const uint32_t run =
      tile < longer_runs * (each + 1) ? tile / (each + 1) : (tile - longer_runs) / each;
  return (run + 1) % aggregators_;
}

bool share_a_host(std::string_view one, std::string_view other) {
  return one.substr(0, one.rfind(':')) == other.substr(0, other.rfind(':'));
}

void post(net::Io& io, const net::Address& to, const std::string& run, const Plan& plan,
          wire::Message message) {
  *message.mutable_plan() = plan.wire();
  post_without_plan(io, to, run, plan, std::move(message));
}

void post_without_plan(net::Io& io, const net::Address& to, const std::string& run,
                       const Plan& plan, wire::Message message) {
  message.set_run(run);
  message.set_run_clock_ns(plan.clock().ns_at(io.now()));
  io.send(to, net::Service::kTree, net::serialize(message));
}

std::optional<wire::Message> open_message(net::Service service, std::string_view bytes,
                                          const std::string& run) {
  wire::Message message;
  if (service != net::Service::kTree || !message.ParseFromArray(bytes.data(), bytes.size()) ||
      message.run() != run) {
    return std::nullopt;
  }
  return message;
}

}  // namespace laggard::tree
