#include "launch/protocol/prober.h"

#include "launch/protocol/timing.h"

namespace laggard::launch {

Prober::Prober(net::Io& io, const wire::Launch& launch)
    : io_(io),
      launch_(launch),
      serial_(io.random()),
      stores_(cluster_of(launch).stores),
      plan_(launch.assignment().aggregators_size()),
      root_heard_at_(io.now()),
      committed_at_(io.now()) {}

void Prober::probe(bool end_run) {
  const wire::Assignment& assignment = launch_.assignment();
  for (uint32_t store = 0; store < kStores; ++store) {
    if (launch_.lasting_stores()) {
      probe_store(stores_.address(store));
      continue;
    }
    probe_store(assignment.stores(store).address());
    if (const wire::Place* replacement = replacement_of(assignment, store))
      probe_store(replacement->address());
  }
  tree::wire::Message message;
  message.mutable_ask()->set_end_run(end_run);
  for (const wire::Place& aggregator : assignment.aggregators()) {
    roles_.try_emplace(aggregator.address(), Role{io_.now()});
    tree::post(io_, aggregator.address(), launch_.run(), plan_, message);
  }
}

void Prober::probe_store(const net::Address& address) {
  roles_.try_emplace(address, Role{io_.now()});
  store::Message message;
  message.mutable_ask()->set_run(launch_.run());
  message.mutable_ask()->set_serial(serial_);
  store::send(io_, address, message);
  if (root() && root()->saving_ms() * 1ms < kProbe) return store_problem_.clear();
  message.mutable_report_request();
  store::send(io_, address, message);
}

void Prober::on_message(const net::Address& from, net::Channel channel, std::string_view bytes) {
  if (!roles_.contains(from)) return;
  if (const auto message = tree::open_message(channel, bytes, launch_.run())) {
    roles_[from].heard_at = io_.now();
    plan_.learn(message->plan());
    if (!message->has_status() || message->plan().epoch() != plan_.wire().epoch()) return;
    root_ = message->status();
    root_heard_at_ = io_.now();
  } else if (const auto answer = store::parse(bytes); answer && channel == net::Channel::kStore) {
    if (answer->has_status()) take_status(from, answer->status());
    if (!answer->report().problem().empty()) store_problem_ = answer->report().problem();
  }
}

void Prober::take_status(const net::Address& from, const store::Status& status) {
  if (status.serial() != serial_ || !store::is_well_formed(status.index(), status.members()))
    return;
  stores_.learn(status.members());
  // A stale replacement can wake up and retire its successor, which then answers at each restart.
  const bool holds_place = launch_.assignment().stores(status.index()).address() == from;
  if (!launch_.lasting_stores() && holds_place && stores_.address(status.index()) != from) return;
  const store::Mark& committed = status.state().committed();
  roles_[from] = {io_.now(), status.ready(), committed.ended()};
  if (committed.ended()) stores_with_end_.set(status.index());
  if (committed.records() <= committed_records_) return;
  committed_records_ = committed.records();
  committed_at_ = io_.now();
}

void Prober::discount_pause(net::Time pause) {
  for (auto& [address, role] : roles_) role.heard_at += pause;
  root_heard_at_ += pause;
  committed_at_ += pause;
}

net::Time Prober::silence_of(const net::Address& address) const {
  const auto role = roles_.find(address);
  return role == roles_.end() ? net::Time::zero() : io_.now() - role->second.heard_at;
}

bool Prober::is_ready(const net::Address& address) const {
  const auto role = roles_.find(address);
  return role != roles_.end() && role->second.ready;
}

bool Prober::holds_end(const net::Address& address) const {
  const auto role = roles_.find(address);
  return role != roles_.end() && role->second.holds_end;
}

const tree::wire::Status* Prober::root() const {
  return root_ && rootless_for() < kMissedReports * kProbe ? &*root_ : nullptr;
}

}  // namespace laggard::launch
