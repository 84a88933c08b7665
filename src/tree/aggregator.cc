#include "tree/aggregator.h"

#include <spdlog/spdlog.h>

#include "model/check.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

using Role = store::Proposer::Role;

}  // namespace

Aggregator::Aggregator(net::Io& io, net::Cluster cluster, uint32_t index,
                       const RunSettings& settings)
    : io_(io),
      cluster_(std::move(cluster)),
      index_(index),
      settings_(settings),
      plan_(cluster_.aggregators.size()),
      nodes_(io, *this, plan_, index),
      log_(io, cluster_.stores, cluster_.run),
      election_(log_, failure_timeout_, index, io.now()),
      awake_at_(io.now()) {}

void Aggregator::on_message(const net::Address& from, net::Channel channel,
                            std::string_view bytes) {
  notice_pause();
  if (channel == net::Channel::kStore) {
    log_.on_message(from, bytes);
  } else if (auto message = open_message(channel, bytes, cluster_.run)) {
    plan_.clock().hear(message->run_clock_ns(), io_.now());
    dispatch(from, std::move(*message));
  }
  settle();
}

void Aggregator::on_tick() {
  notice_pause();
  log_.on_tick();
  follow_election();
  consider_leadership();
  nodes_.on_tick();
  if (root_ && io_.now() >= heartbeat_at_) send_heartbeats();
  settle();
}

// A process that was stopped or starved must not take its own deafness for the others' silence.
void Aggregator::notice_pause() {
  const net::Time pause = io_.now() - std::exchange(awake_at_, io_.now());
  if (pause < kPause) return;
  election_.discount_pause(pause);
  nodes_.discount_pause();
  if (root_) root_->discount_pause(pause);
}

void Aggregator::on_stop_request() {
  stopping_ = true;
  flush_through_ = nodes_.recorded_steps();
  if (!leave_at_) leave_at_ = io_.now() + kStopPatience;
  reply_to_root();
  settle();
}

bool Aggregator::done() const {
  if (!leave_at_) return false;
  const net::Time left = *leave_at_ - io_.now();
  if (left <= net::Time::zero()) return true;
  // If the whole job got the signal, the run is about to end, and that needs this aggregator.
  return stopping_ && !plan_.ended() && plan_.released() >= flush_through_ &&
         left <= kStopPatience - 2 * kTimeToNoticeDeath;
}

void Aggregator::dispatch(const net::Address& from, wire::Message message) {
  learn(message.plan());
  const bool same_owners = plan_.has_tree() && plan_.has_same_owners(message.plan());
  const auto is_top = [&](const wire::Node& node) { return node_of(node) == plan_.tiling().top(); };
  wire::Message reply;
  switch (message.body_case()) {
    case wire::Message::kHello:
      return take_hello(from, message.hello());
    case wire::Message::kRows:
      agents_[from] = io_.now();
      *reply.mutable_credit() = nodes_.take_rows(std::move(*message.mutable_rows()));
      reply.mutable_credit()->set_lost_root(io_.now() - root_heard_at_ > kPause);
      return to_peer(from, std::move(reply));
    case wire::Message::kHeartbeat:
      return take_heartbeat(message.plan());
    case wire::Message::kHeartbeatReply:
      if (!same_owners || !failure_timeout_.is_calm(io_.now()))
        message.mutable_heartbeat_reply()->clear_suspects();
      if (root_) root_->take_reply(message.heartbeat_reply());
      return;
    case wire::Message::kAsk:
      if (root_) *reply.mutable_status() = root_->take_request(message.ask());
      return to_peer(from, std::move(reply));
    case wire::Message::kProgress:
      if (!same_owners) return;
      if (root_ && is_top(message.progress().node())) root_->take_progress(message.progress());
      return nodes_.take_progress(message.progress());
    case wire::Message::kTask:
      if (same_owners) nodes_.take_task(std::move(*message.mutable_task()));
      return;
    case wire::Message::kResult:
      if (!same_owners) return;
      if (!is_top(message.result().node()))
        return nodes_.take_result(std::move(*message.mutable_result()));
      if (root_) root_->take_result(std::move(*message.mutable_result()));
      return;
    default:
      return;
  }
}

void Aggregator::take_hello(const net::Address& from, const wire::Hello& hello) {
  agents_[from] = io_.now();
  if (hello.has_unreachable()) suspect_ = hello.unreachable();
  if (ranks_heard_ == 0 && hello.ranks() != 0) {
    ranks_heard_ = hello.ranks();
    reply_to_root();
  }
  to_peer(from, {});
}

void Aggregator::take_heartbeat(const wire::Plan& plan) {
  if (plan.epoch() != plan_.wire().epoch()) return;
  root_heard_at_ = io_.now();
  if (!root_) election_.heard_root(plan.root(), io_.now());
  reply_to_root();
}

void Aggregator::reply_to_root() {
  if (plan_.wire().epoch() == 0) return;
  wire::Message message;
  wire::HeartbeatReply& reply = *message.mutable_heartbeat_reply();
  reply.set_aggregator(index_);
  reply.set_ranks(ranks_heard_);
  reply.set_flush_through(flush_through_);
  if (const auto suspect = std::exchange(suspect_, {})) reply.add_suspects(*suspect);
  // Either end may be at fault, and finding out which would take as long again.
  if (const auto child = nodes_.missed_child(); child && !root_) {
    reply.add_suspects(*child);
    reply.add_suspects(index_);
  }
  to_aggregator(plan_.wire().root(), std::move(message));
}

void Aggregator::learn(const wire::Plan& plan) {
  const Plan::Change change = plan_.learn(plan);
  if (root_ && plan_.wire().epoch() > root_->plan().epoch()) {
    log_.resign();
    follow_election();
  }
  if (!change.owners && !change.settled) return;
  failure_timeout_.note(change, io_.now());
  if (root_) send_heartbeats();
  tell_agents();
  if (change.owners) suspect_.reset();
  if (change.settled && plan_.ended()) leave_at_ = io_.now() + kLinger;
  nodes_.follow_plan(change);
}

void Aggregator::tell_agents() {
  std::erase_if(agents_, [&](const auto& agent) { return io_.now() - agent.second > kSilence; });
  for (const auto& [agent, heard_at] : agents_) to_peer(agent, {});
}

// Messages to this aggregator itself wait until the event that caused them has been handled.
void Aggregator::settle() {
  for (;;) {
    follow_election();
    if (root_) {
      plan_.clock().start(io_.now());
      root_->advance(failure_timeout_.at(io_.now()));
      learn(wire::Plan(root_->plan()));
      LAGGARD_CHECK(!root_ || plan_.wire().epoch() == log_.epoch());
    }
    if (to_self_.empty()) return;
    wire::Message message = std::move(to_self_.front());
    to_self_.pop_front();
    dispatch(cluster_.aggregators[index_], std::move(message));
  }
}

void Aggregator::follow_election() {
  const bool leads = log_.role() == Role::kLeading;
  if (root_ && (!leads || root_->plan().epoch() != log_.epoch())) {
    spdlog::info("no longer the root");
    root_.reset();
    election_.lost(io_.now());
  }
  if (leads && !root_) {
    spdlog::info("now the root, in epoch {}", log_.epoch());
    root_ = std::make_shared<Root>(io_, static_cast<Outbox&>(*this), log_, cluster_, settings_,
                                   index_, plan_.wire());
    election_.won(io_.now());
  }
}

void Aggregator::consider_leadership() {
  if (!root_) return election_.follow(plan_.ended(), io_.now());
  election_.lead(root_->is_isolated(), root_->hears_most(), plan_.ended(), io_.now());
  follow_election();
}

void Aggregator::send_heartbeats() {
  heartbeat_at_ = io_.now() + kHeartbeat;
  for (uint32_t index = 0; index < cluster_.aggregators.size(); ++index) {
    wire::Message message;
    message.mutable_heartbeat();
    to_aggregator(index, std::move(message));
  }
}

void Aggregator::to_aggregator(uint32_t index, wire::Message message) {
  if (index != index_) return to_peer(cluster_.aggregators[index], std::move(message));
  *message.mutable_plan() = plan_.wire();
  to_self_.push_back(std::move(message));
}

void Aggregator::to_peer(const net::Address& peer, wire::Message message) {
  post(io_, peer, cluster_.run, plan_, std::move(message));
}

void Aggregator::offload(std::function<void()> work, std::function<void()> done) {
  io_.offload(std::move(work), [this, done = std::move(done)] {
    notice_pause();
    follow_election();
    done();
    settle();
  });
}

}  // namespace laggard::tree
