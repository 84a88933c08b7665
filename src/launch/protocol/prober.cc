#include "launch/protocol/prober.h"

#include <algorithm>
#include <utility>

#include "launch/protocol/lasting_stores.h"
#include "launch/protocol/timing.h"

namespace laggard::launch {

// Any aggregator knows who the root is, and the first ones stand first.
constexpr uint32_t kSearchedAtOnce = 8;

Prober::Prober(net::Io& io, const wire::Launch& launch)
    : io_(io),
      launch_(launch),
      serial_(io.random()),
      stores_(cluster_of(launch).stores),
      plan_(launch.assignment().aggregators_size()),
      end_(io, launch, serial_),
      committed_at_(io.now()) {}

void Prober::probe(bool end_run, const format::Alerts* told) {
  const wire::Assignment& assignment = launch_.assignment();
  const uint32_t count = assignment.aggregators_size();
  const uint32_t first = root_silent_since_ ? searched_ % std::max(count, 1U) : 0;
  searched_ = root_ && !root_silent_since_ ? 0 : std::min(first + kSearchedAtOnce, count);
  if (!root_silent_since_) root_silent_since_ = io_.now();
  if (end_run && !told_at_) told_at_ = io_.now();
  awaited_.clear();
  read_moves(assignment, stores_);  // Another watcher may have heard more.
  for (uint32_t store = 0; store < kStores; ++store) {
    await(latest_in(assignment, store).supervisor());
    if (launch_.lasting_stores()) {
      probe_store(stores_.address(store));
      continue;
    }
    probe_store(assignment.stores(store).address());
    if (const wire::Place* replacement = replacement_of(assignment, store))
      probe_store(replacement->address());
  }
  plan_.learn(plan_of(assignment));  // It goes with the questions, and from there to all.
  tree::wire::Message message;
  message.mutable_ask()->set_end_run(end_run);
  message.mutable_ask()->set_rouses(assignment.ending() || flushes_);
  message.mutable_ask()->set_flushes(flushes_);
  std::erase_if(gone_, [&](const auto& entry) { return io_.now() - entry.second.second > 1min; });
  for (const auto& [host, word] : gone_) {
    tree::wire::Gone& gone = *message.mutable_ask()->add_gone() = word.first;
    gone.set_ago_ns(gone.ago_ns() + (io_.now() - word.second).count());
  }
  if (told) {
    message.mutable_ask()->set_tells_alerts(true);
    for (const format::Alert& alert : filtered(*told, format::is_open))
      *message.mutable_ask()->add_alerts() = alert;
  }
  const tree::wire::Plan& plan = plan_.wire();
  for (uint32_t index = 0; index < count; ++index) {
    const net::Address& address = assignment.aggregators(index).address();
    if ((index < first || index >= searched_) && index != plan.root() &&
        !std::ranges::binary_search(plan.absent(), index) &&
        silence_of(address) == net::Time::zero()) {
      continue;
    }
    await(address);
    tree::post(io_, address, launch_.run(), plan_, message);
  }
}

void Prober::await(const net::Address& address) {
  std::optional<net::Time>& silent_since = roles_[address].silent_since;
  if (!silent_since) silent_since = io_.now();
  awaited_.insert(address);
}

void Prober::heard_from(const net::Address& address) {
  if (const auto role = roles_.find(address); role != roles_.end())
    role->second.silent_since.reset();
  awaited_.erase(address);
}

void Prober::probe_store(const net::Address& address) {
  await(address);
  store::Message message;
  message.mutable_ask()->set_run(launch_.run());
  message.mutable_ask()->set_serial(serial_);
  store::send(io_, address, message);
  if (root() && root()->saving_ms() * 1ms < kProbe) return store_problem_.clear();
  message.mutable_health_request();
  store::send(io_, address, message);
}

void Prober::on_message(const net::Address& from, net::Service service, std::string_view bytes) {
  if (!roles_.contains(from)) return;
  if (const auto message = tree::open_message(service, bytes, launch_.run())) {
    heard_from(from);
    plan_.learn(message->plan());
    if (!message->has_status() || message->plan().epoch() != plan_.wire().epoch()) return;
    root_ = message->status();
    const bool is_new = std::exchange(root_epoch_, plan_.wire().epoch()) != plan_.wire().epoch();
    if (is_new || root_->is_stale() || root_->progress().silent() > 0) heard_all_since_ = io_.now();
    if (root_->progress().silent() == 0) {
      missing_since_.reset();
    } else if (!missing_since_) {
      missing_since_ = io_.now();
    }
    root_silent_since_.reset();
  } else if (const auto answer = store::parse(bytes); answer && service == net::Service::kStore) {
    if (answer->has_status()) take_status(from, answer->status());
    if (answer->has_data()) end_.take(answer->data());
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
  is_removed_ |= status.state().has_removal();
  const store::Mark& committed = status.state().committed();
  roles_[from] = {std::nullopt, status.ready(), committed.ended(), status.ready() && !status.led()};
  awaited_.erase(from);
  if (committed.ended()) {
    stores_with_end_.set(status.index());
    // A store that has not recovered may hold an older run of this name.
    if (status.ready() || stores_with_end_.count() >= 2) end_.ask(from, committed);
  }
  if (committed.records() <= committed_records_) return;
  committed_records_ = committed.records();
  committed_at_ = io_.now();
}

void Prober::discount_pause(net::Time pause) {
  for (auto& [address, role] : roles_) {
    if (role.silent_since) *role.silent_since += pause;
  }
  if (root_silent_since_) *root_silent_since_ += pause;
  committed_at_ += pause;
}

bool Prober::finds_all_well() const {
  return awaited_.empty() && root_ && !root_silent_since_ && root_->has_header() &&
         root_->saving_ms() * 1ms < kProbe && root_->progress().silent() == 0;
}

bool Prober::stores_lack_a_root() const {
  return std::ranges::count_if(stores_.addresses(), [&](const net::Address& store) {
           return role_at(store).lacks_root && silence_of(store) < kUnanswered;
         }) >= 2;
}

Prober::Role Prober::role_at(const net::Address& address) const {
  const auto role = roles_.find(address);
  return role == roles_.end() ? Role{} : role->second;
}

net::Time Prober::silence_of(const net::Address& address) const {
  const std::optional<net::Time> since = role_at(address).silent_since;
  return since ? io_.now() - *since : net::Time::zero();
}

const tree::wire::Status* Prober::root() const {
  const net::Time silence = io_.now() - root_silent_since_.value_or(io_.now());
  return root_ && silence < kUnanswered ? &*root_ : nullptr;
}

}  // namespace laggard::launch
