#include "launch/protocol/host_node.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "format/record.h"
#include "launch/protocol/layout.h"

namespace laggard::launch {

HostNode::HostNode(net::Io& io, Platform& platform, Identity self, uint32_t launched,
                   const wire::Memory& memory)
    : io_(io),
      platform_(platform),
      self_(std::move(self)),
      launched_(launched),
      crew_(io, self_.address, memory.seating()),
      owners_(memory.owners().begin(), memory.owners().end()),
      first_(memory.first()),
      welcomed_at_(io.now()),
      needed_at_(io.now()),
      succession_(memory.succession()) {
  if (follows_stand_in()) self_.coordinator = succession_.stand_in();
  if (!memory.host().empty()) self_.host = memory.host();
  for (const wire::Launch& launch : memory.launches()) join(launch);
  for (auto& [number, supervisor] : supervisors_) supervisor.take_as_published();
  remember();
}

void HostNode::on_message(const net::Address& from, net::Service service, std::string_view bytes) {
  const std::optional<wire::Message> message = open_message(service, bytes);
  if (!message) {
    for (auto& [number, supervisor] : supervisors_)
      supervisor.on_role_message(from, service, bytes);
  } else if (message->has_seating()) {
    take_seating(message->seating());
  } else if (message->has_receipt()) {
    crew_.hear_foreman();
  } else if (message->has_welcome()) {
    crew_.hear_foreman();
    take_welcome(message->welcome());
  } else if (message->has_hello() && crew_.foreman()) {
    crew_.foreman()->take_hello(from, message->hello());
  } else if (message->has_orders() && crew_.foreman()) {
    if (const auto own = crew_.foreman()->take_orders(message->orders())) take_welcome(*own);
  } else if (const auto found = supervisors_.find(message->launch()); found != supervisors_.end()) {
    found->second.on_message(from, *message);
  }
  remember();
  tell_coordinator();
}

void HostNode::on_gone(const net::Address& peer) {
  if (crew_.foreman()) crew_.foreman()->on_gone(peer);
}

void HostNode::take_seating(const wire::Seating& seating) {
  if (seating.is_of_stand_in() && !follows_stand_in()) follow_stand_in();
  const bool is_first = crew_.seating().crew().empty();
  if (!crew_.take_seating(seating)) return;
  if (is_first) platform_.skip_ring_sets(seating.lost_ring_sets());
  self_.host = seating.host();
  remembered_.clear();
  last_hello_.clear();
  on_tick();
}

void HostNode::take_welcome(const wire::Welcome& welcome) {
  take_succession(welcome);
  welcomed_at_ = io_.now();
  if (!follows_stand_in()) needed_at_ = welcomed_at_;
  hello_interval_ = hello_interval(welcome.crews());
  hello_is_answered_ |= welcome.clock_ns() == hello_at_.count();
  if (hello_is_answered_) kept_as_answered_ = kept_as_told_;
  bool news = !welcome.launches().empty() || (welcome.application_ended() && !application_ended_);
  application_ended_ |= welcome.application_ended();
  over_ |= welcome.over();
  offers_more_ |= welcome.wants_more_offers();
  coordinators_process_ = welcome.process();
  if (welcome.has_first()) first_ = welcome.first();
  for (std::optional<net::Time>* at : {&terminated_at_, &launcher_stopped_at_}) {
    if (*at && !welcome.terminated() && io_.now() - **at >= kSignalReachesAll) at->reset();
  }
  owners_.resize(std::max<size_t>(owners_.size(), welcome.owners_size()));
  for (int set = 0; set < welcome.owners_size(); ++set) {
    if (owners_[set] != 0 || welcome.owners(set) == 0) continue;
    owners_[set] = welcome.owners(set);
    news = true;
  }
  for (const uint32_t set : welcome.whole()) platform_.close_ring_set(set);
  for (const wire::Launch& launch : welcome.launches()) join(launch);
  if (welcome.wants_hello()) last_hello_.clear();
  if (news || welcome.wants_hello()) on_tick();
}

void HostNode::take_succession(const wire::Welcome& welcome) {
  if (welcome.is_of_stand_in() && !follows_stand_in()) follow_stand_in();
  if (follows_stand_in()) return;
  if (!welcome.stand_in().empty() && welcome.stand_in() != succession_.stand_in()) {
    succession_.Clear();
    succession_.set_stand_in(welcome.stand_in());
  } else if (welcome.has_bequest() && succession_.stand_in().empty()) {
    succession_.set_stand_in(platform_.reserve_address());
    if (succession_.stand_in().empty()) return;
    wire::Job& job = *succession_.mutable_job() = welcome.bequest();
    job.set_address(succession_.stand_in());
    job.mutable_first()->set_is_of_stand_in(true);
  }
}

void HostNode::follow_stand_in() {
  succession_.set_has_begun(true);
  self_.coordinator = succession_.stand_in();
  last_hello_.clear();
}

void HostNode::join(const wire::Launch& launch) {
  if (!is_well_formed(launch.assignment())) return;
  const auto [found, is_new] =
      supervisors_.try_emplace(launch.number(), io_, platform_, self_, launch);
  if (!is_new) found->second.learn(launch.assignment());
}

void HostNode::on_tick() {
  if (hello_is_answered_) welcomed_at_ = io_.now();  // Its silence counts only from a question.
  if (!follows_stand_in()) needed_at_ = welcomed_at_;
  const bool was_calm = calm_until() != net::kAtOnce;
  const std::vector<wire::RingSet> rings = platform_.look_at_rings();
  bool has_stray_rings = false;
  for (uint32_t set = 0; set < rings.size(); ++set)
    has_stray_rings |= rings[set].rings() > 0 && !has_owner(set) && !is_rescued(set);
  for (auto& [number, supervisor] : supervisors_) {
    Circumstances circumstances;
    circumstances.has_stray_rings = has_stray_rings;
    circumstances.terminated_at = terminated_at_;
    circumstances.may_be_killed = io_.now() < flushes_until_;
    circumstances.welcomed_at = needed_at_;
    const size_t set = std::ranges::find(owners_, number) - owners_.begin();
    if (set < std::min(owners_.size(), rings.size())) {
      circumstances.ring_set = set;
      circumstances.ranks = rings[set].span();
      circumstances.processes = rings[set].running() ? wire::RUNNING : wire::ENDED;
    }
    supervisor.on_tick(circumstances);
  }
  rescue_orphans(rings);
  remember();
  say_hello(rings, was_calm);
  tell_coordinator();
  drop_needless_links();
}

bool HostNode::has_owner(uint32_t ring_set) const {
  return ring_set < owners_.size() && owners_[ring_set] != 0;
}

bool HostNode::is_rescued(uint32_t ring_set) const {
  const auto orphan = orphans_.find(ring_set);
  return orphan != orphans_.end() && orphan->second;
}

void HostNode::tell_coordinator() {
  std::optional<wire::Message> message = crew_.take_message();
  if (!message) return;
  if (message->has_arrival()) {
    message->mutable_arrival()->set_ring_folder(self_.ring_folder);
    if (self_.booted_at)
      message->mutable_arrival()->set_uptime_ns((io_.now() - *self_.booted_at).count());
    for (const std::string& address : platform_.ip_addresses())
      message->mutable_arrival()->add_ip_addresses(address);
  }
  post(io_, self_.coordinator, *message);
  dialled_.insert(self_.coordinator);
  // A stand-in answers only if the coordinator is dead for good.
  const net::Time silence =
      std::max(io_.now() - welcomed_at_, crew_.foreman() ? crew_.foreman()->unanswered_for() : 0s);
  if (!follows_stand_in() && !succession_.stand_in().empty() && silence >= kUnanswered)
    post(io_, succession_.stand_in(), *message);
}

// Otherwise the coordinator would keep a connection from each host that has ever arrived, and the
// stores' hosts one from each that was ever cut off.
void HostNode::drop_needless_links() {
  for (const auto& [number, supervisor] : supervisors_)
    dialled_.insert(supervisor.contacts().begin(), supervisor.contacts().end());
  std::erase_if(dialled_, [&](const net::Address& peer) {
    const auto reports_there = [&](const auto& entry) {
      return entry.second.contacts().contains(peer);
    };
    const bool is_needed = peer == crew_.seating().foreman() ||
                           (peer == self_.coordinator && crew_.needs_coordinator()) ||
                           std::ranges::any_of(supervisors_, reports_there);
    if (!is_needed) io_.hang_up(peer);
    return !is_needed;
  });
}

// A launch that comes when there is no coordinator any more gets no roles. Its hosts put their rows
// in a folder that they each name after it, and the last of them makes a trace of those.
void HostNode::rescue_orphans(const std::vector<wire::RingSet>& rings) {
  has_orphans_ = false;
  const auto is_finished = [](const auto& entry) { return entry.second.finished(); };
  wants_coordinator_ = may_be_needed() && !over_ && !launcher_stopped_at_ &&
                       io_.now() - welcomed_at_ >= kMissed &&
                       std::ranges::all_of(supervisors_, is_finished);
  uint32_t number = supervisors_.empty() ? 0 : supervisors_.rbegin()->first;
  for (uint32_t index = 0; index < rings.size() && !first_.run().empty(); ++index) {
    const wire::RingSet& set = rings[index];
    if (set.rings() == 0 || has_owner(index)) continue;
    ++number;
    wants_coordinator_ |= set.running() && !terminated_at_ && io_.now() - welcomed_at_ >= kMissed &&
                          io_.now() - net::Time(set.began_ns()) >= kRollCall;
    // A stand-in may be there by now, and has to be asked first.
    const net::Time asked_at = succession_.stand_in().empty() || terminated_at_
                                   ? welcomed_at_
                                   : std::max(welcomed_at_, net::Time(set.began_ns()));
    const bool may_be_killed = terminated_at_ && io_.now() - *terminated_at_ >= kGraceAfterSigterm;
    const bool is_due = (!set.running() || may_be_killed) && io_.now() - asked_at >= kKeepRows;
    if (!set.running() && is_rescued(index) && rescued_early_.erase(index) > 0)
      orphans_.erase(index);
    has_orphans_ |= !is_rescued(index);
    if (!is_due || !orphans_.try_emplace(index, false).second) continue;
    if (set.running()) rescued_early_.insert(index);
    const bool name_is_its_own =
        !set.name().empty() && std::ranges::count(rings, set.name(), &wire::RingSet::name) == 1;
    const uint64_t digest =
        format::checksum(name_is_its_own ? fmt::format("{} {}", set.name(), set.port())
                                         : fmt::format("{} {}", self_.host, index));
    wire::Launch launch = later_launch(first_, number);
    launch.set_identity(fmt::format("{}-{:x}", first_.identity(), digest));
    launch.set_run(launch.identity());
    if (launch.out().empty())
      launch.set_out(fmt::format("{}.launch{}.lag", first_.folder(), number));
    launch.mutable_assignment()->set_abandoned(true);
    platform_.rescue(launch, index, [this, index] { orphans_[index] = true; });
  }
}

net::Time HostNode::idle_until() const { return std::min(calm_until(), crew_.idle_until()); }

net::Time HostNode::calm_until() const {
  net::Time until = net::kNoDeadline;
  for (const auto& [number, supervisor] : supervisors_) {
    if (!supervisor.finished()) until = std::min(until, supervisor.idle_until());
  }
  const bool has_news = application_ended_ || terminated_at_ || launcher_stopped_at_ ||
                        latest_roll_call_ns() != roll_call_ns_;
  if (until != net::kNoDeadline) return has_news ? net::kAtOnce : until;
  // It awaits the next launch, which is in no hurry if it can only be rescued.
  return hello_at_ - welcomed_at_ > kKeepRows ? hello_at_ + kHostBeat : net::kAtOnce;
}

int64_t HostNode::latest_roll_call_ns() const {
  int64_t latest = 0;
  for (const auto& [number, supervisor] : supervisors_)
    latest = std::max(latest, supervisor.assignment().roll_call_ns());
  return latest;
}

void HostNode::say_hello(const std::vector<wire::RingSet>& rings, bool is_calm) {
  while (offers_.size() < kStores + (offers_more_ ? kMaxAggregatorsOnHost : aggregators_for(1))) {
    net::Address address = platform_.reserve_address();
    if (address.empty()) break;
    offers_.push_back(std::move(address));
  }
  wire::Message message;
  wire::Hello& hello = *message.mutable_hello();
  hello.set_supervisor(self_.address);
  hello.set_host(self_.host);
  hello.set_machine(self_.machine);
  hello.set_rack(self_.rack);
  hello.set_launched(launched_);
  hello.set_idle_tasks(platform_.idle_tasks());
  *hello.mutable_offers() = offers_of(offers_);
  for (const wire::RingSet& set : rings) (*hello.add_ring_sets() = set).clear_alive_ns();
  for (const auto& [number, supervisor] : supervisors_) {
    hello.add_known(number);
    if (supervisor.finished()) hello.add_finished(number);
    if (supervisor.has_released_ports()) hello.add_shelved(number);
    if (supervisor.has_kept_rows()) hello.add_kept(number);
  }
  if (terminated_at_) hello.set_terminated_ns(terminated_at_->count());
  hello.set_is_heir(succession_.has_job());
  hello.set_is_final(application_ended_);
  hello.set_complaint(platform_.complaint());
  std::string bytes = message.SerializeAsString();
  const bool is_called = roll_call_ns_ != latest_roll_call_ns();
  roll_call_ns_ = latest_roll_call_ns();
  const net::Time waited = io_.now() + kHostTick / 2 - hello_at_;
  const bool is_due = hello_is_answered_ ? !is_calm && waited >= hello_interval_
                                         : waited >= std::min(hello_interval_, kMissed);
  if (bytes == last_hello_ && !is_called && !is_due) return;
  last_hello_ = std::move(bytes);
  hello_is_answered_ = false;
  kept_as_told_ = {hello.kept().begin(), hello.kept().end()};
  hello_at_ = io_.now();
  // These are no reason for a hello.
  hello.set_clock_ns(hello_at_.count());
  hello.set_stand_in(succession_.stand_in());
  for (int set = 0; set < hello.ring_sets_size(); ++set) {
    hello.mutable_ring_sets(set)->set_alive_ns(rings[set].alive_ns());
    hello.mutable_ring_sets(set)->set_is_settled(has_owner(set) || orphans_.contains(set));
  }
  crew_.say(std::move(hello));
}

void HostNode::remember() {
  std::vector<uint64_t> state(owners_.begin(), owners_.end());
  state.push_back(first_.run().size());
  state.push_back(format::checksum(succession_.stand_in()) + succession_.has_begun());
  for (const auto& [number, supervisor] : supervisors_)
    state.push_back(supervisor.digest() + supervisor.finished() + supervisor.has_released_ports());
  if (std::exchange(remembered_, state) == state) return;
  wire::Memory memory;
  memory.set_supervisor(self_.address);
  memory.set_host(self_.host);
  *memory.mutable_first() = first_;
  *memory.mutable_succession() = succession_;
  *memory.mutable_seating() = crew_.seating();
  memory.mutable_owners()->Assign(owners_.begin(), owners_.end());
  for (const auto& [number, supervisor] : supervisors_) {
    *memory.add_launches() = supervisor.launch();
    if (given_back_.contains(number)) continue;
    if (supervisor.finished() || supervisor.has_released_ports()) given_back_.insert(number);
    for (uint32_t place = 0; place < place_count(supervisor.assignment()); ++place)
      std::erase(offers_, latest_in(supervisor.assignment(), place).address());
  }
  platform_.remember(memory);
}

void HostNode::on_stop_request() {
  if (!terminated_at_) terminated_at_ = io_.now();
}

void HostNode::on_launcher_stop() { launcher_stopped_at_ = io_.now(); }

void HostNode::on_suspension() {
  flushes_until_ = io_.now() + tree::kSuspensionFollows;
  on_tick();
}

bool HostNode::done() const {
  const auto is_finished = [](const auto& entry) { return entry.second.finished(); };
  if (!std::ranges::all_of(supervisors_, is_finished)) return false;
  // A batch job waits for word that the rows are on disk, and a last message is easily lost.
  const auto owes_word = [&](const auto& entry) {
    return entry.second.has_kept_rows() && !rows_are_safe(entry.second.assignment()) &&
           !kept_as_answered_.contains(entry.first);
  };
  if (std::ranges::any_of(supervisors_, owes_word) && io_.now() - welcomed_at_ < kVacancy)
    return false;
  const net::Time patience = terminated_at_ || launcher_stopped_at_ ? kMissed
                             : application_ended_                   ? kKeepRows
                                                                    : kLeaveAlone;
  return (over_ && crew_.may_leave()) || (!has_orphans_ && io_.now() - needed_at_ >= patience);
}

}  // namespace laggard::launch
