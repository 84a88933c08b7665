#include "store/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "model/error.h"
#include "model/text.h"
#include "store/run_files.h"

namespace laggard::store {
namespace {

constexpr net::Time kJoiningInterval = std::chrono::milliseconds(100);
constexpr net::Time kRecoveringInterval = std::chrono::milliseconds(500);
// A root tells every store of each record, so gossip only mends what that has missed.
constexpr net::Time kGossipInterval = std::chrono::seconds(2);
// While it does so, one round covers several records.
constexpr net::Time kLedGossipDelay = std::chrono::seconds(10);
// A store that missed the word of its replacement finds out by asking.
constexpr net::Time kLongestSilence = std::chrono::minutes(1);
// Larger gossip is sent again only once it is answered, or could have been at 400 kbit/s.
constexpr size_t kSmallGossipBytes = 4096;
constexpr net::Time kSlowestByte = std::chrono::microseconds(20);
// A peer that asks for a large list again has mostly asked before the last one came. So the pause
// between two doubles, from the first of these to the second.
constexpr net::Time kFirstListPause = std::chrono::seconds(1);
constexpr net::Time kLongestListPause = std::chrono::seconds(16);

constexpr net::Time kTimeForPredecessor = std::chrono::seconds(3);

// How closely any file system stamps one write as a write and as a change.
constexpr uint64_t kTimesAgreeNs = 1'000'000'000;

constexpr const char* kAlsoEmpty =
    ", which is a replacement too; if both old stores' folders are lost, give up what only they "
    "held with --replace-together";

uint32_t third_store(uint32_t one, uint32_t another) { return 0 + 1 + 2 - one - another; }

bool is_from_applicant(const Gossip& gossip) {
  return gossip.applicants().contains(gossip.index());
}

SlotFile roster_file(Disk& disk) { return {disk, ".", "roster"}; }

std::optional<Roster> load(SlotFile& file, Unreadable unreadable) {
  Roster roster;
  if (!file.load(roster, unreadable) || !is_well_formed(roster.index(), roster.members()))
    return std::nullopt;
  return roster;
}

}  // namespace

std::optional<Roster> read_roster(Disk& disk) {
  SlotFile file = roster_file(disk);
  return load(file, Unreadable::kIsLost);
}

// The birth of `runs` shows a new folder, and only since release 1.3. The files' times also show a
// backup that was put back in place.
bool is_copy(Disk& disk, const Roster& roster) {
  const uint64_t birth = disk.times(kRunsFolder).born;
  if (birth != 0 && roster.born() != 0 && roster.born() != birth) return true;
  FileTimes latest;
  if (const std::string path = roster_file(disk).path(); disk.size(path) > 0)
    latest = disk.times(path);
  if (latest.born > latest.written) return true;  // Each start writes it.
  for (const std::string& file : disk.list(kRunsFolder)) {
    if (!file.ends_with(".state")) continue;
    const FileTimes times = disk.times(fmt::format("{}/{}", kRunsFolder, file));
    latest = {std::max(latest.born, times.born), std::max(latest.written, times.written),
              std::max(latest.changed, times.changed)};
  }
  return latest.born > latest.written || latest.changed > latest.written + kTimesAgreeNs;
}

Membership::Membership(Context& context, Replicas& replicas, Owner& owner)
    : context_(context),
      self_(context.options.index),
      others_{(self_ + 1) % kStores, (self_ + 2) % kStores},
      replicas_(replicas),
      owner_(owner),
      file_(roster_file(context.disk)) {
  const bool had_roster = context_.disk.size(file_.path()) > 0;
  if (const std::optional<Roster> roster = load(file_, context_.options.unreadable_state)) {
    if (roster->cluster() != 0 && roster->cluster() != context_.options.cluster) {
      throw Error(
          "this data folder belongs to another cluster; if only the cluster's secret has changed, "
          "remove the folder's file `roster`");
    }
    if (roster->index() != self_) {
      throw Error("this data folder belongs to store {}, not to store {}", roster->index(), self_);
    }
    context_.disk.sync(file_.path());
    context_.disk.sync(".");
    synced_ = *roster;
    // A folder at a new address may be a copy, which must leave the stores of its roster alone.
    const Member& last = synced_.members(self_);
    const bool has_moved = !last.address().empty() && last.address() != own_address() &&
                           synced_.replaced_at() != own_address();
    if (has_moved && (last.generation() == 0 || context_.options.replace)) synced_.clear_members();
    context_.directory.learn(synced_.members());
  }
  while (synced_.members_size() < int{kStores}) synced_.add_members();
  synced_.set_index(self_);
  synced_.set_cluster(context_.options.cluster);
  if (is_copy(context_.disk, synced_)) synced_.set_restored(true);
  synced_.set_born(context_.disk.times(kRunsFolder).born);
  const bool has_runs = !list_runs(context_.disk).empty();
  if (!had_roster && !has_runs) synced_.set_blank(true);
  replacing_ = context_.options.replace && synced_.replaced_at() != own_address();
  // A replacement first has to learn which generation it follows. But its roster is there before
  // any run, so one with runs and none has had that removed, for a new secret.
  if (!replacing_ || (!had_roster && has_runs)) {
    claim();
    return;
  }
  synced_.set_filling(true);
  if (!had_roster) file_.save(synced_);
}

const net::Address& Membership::own_address() const {
  return context_.directory.configured().at(self_);
}

bool Membership::is_applicant() const {
  return replacing_ && !(claim_ && is_same(*claim_, synced_.members(self_)));
}

// Whoever starts all three anew, and two of them on backups, has given up the old stores.
bool Membership::are_all_restored(const Gossip& replacements) const {
  const Peer& third = peers_[third_store(self_, replacements.index())];
  return (third.was_restored || third.was_blank) &&
         int{synced_.restored()} + int{replacements.restored()} + int{third.was_restored} >= 2;
}

// Two applicants that meet retire both old stores, so they seek each other only if that is meant.
void Membership::hear_as_applicant(const Gossip& gossip) {
  const uint32_t other = third_store(self_, gossip.index());
  const bool is_restore = synced_.restored() && (gossip.restored() || gossip.blank());
  if (gossip.applicants().contains(other) && (is_restore || !context_.options.replace_alone))
    fellow_applicants_[other] = gossip.applicants().at(other);
  const bool knows_all = !gossip.recovering() && !is_from_applicant(gossip);
  if (knows_all && context_.directory.member(other).address() == own_address()) {
    retirement_ = fmt::format("{} is the address of store {}, which has not been replaced",
                              in_quotes(own_address()), other);
  } else if (!peers_[other].members.empty() && !leaves_place_for_now()) {
    claim();
  }
}

// While a peer recovers a lost folder, the store that has this place may hold the only copy of a
// window. So that one is not retired until it has stopped answering.
bool Membership::leaves_place_for_now() {
  const bool is_needed = std::ranges::any_of(peers_, &Peer::is_refilled) && !synced_.restored() &&
                         context_.options.replace_alone && !context_.options.predecessor.empty();
  if (!is_needed) return false;
  if (!claim_after_) claim_after_ = context_.io.now() + kTimeForPredecessor;
  return context_.io.now() < *claim_after_;
}

void Membership::claim() {
  const Member& latest = context_.directory.member(self_);
  const bool elsewhere = latest.address() != own_address();
  if (elsewhere && !replacing_ && latest.generation() > 0) {
    retirement_ = fmt::format(
        "store {} has been replaced by the one at {}; to take its place, give --replace-at and an "
        "empty folder",
        self_, in_quotes(latest.address()));
    joined_ = false;
    return;
  }
  Member member;
  member.set_generation(latest.generation() + (replacing_ && elsewhere ? 1 : 0));
  member.set_incarnation(number_after(latest.incarnation(), context_.io.random()));
  member.set_address(own_address());
  context_.directory.learn(self_, member);
  claim_ = member;
  joined_ = false;
  for (Peer& peer : peers_) {
    peer.confirmed_by = peer.listed_by = peer.listed_to = std::nullopt;
    peer.list_after = peer.list_pause = {};
  }
}

bool Membership::is_latest(uint32_t peer, const std::optional<Member>& member) const {
  return member && is_same(*member, context_.directory.member(peer));
}

// A peer that was replaced or restarted meanwhile has to confirm again.
bool Membership::confirmed(uint32_t peer) const {
  return joined_ || is_latest(peer, peers_[peer].confirmed_by);
}

bool Membership::is_current(const Gossip& gossip) const {
  const uint32_t sender = gossip.index();
  return is_well_formed(sender, gossip.members()) && sender != self_ &&
         !is_from_applicant(gossip) &&
         is_same(gossip.members(sender), context_.directory.member(sender));
}

Membership::Holdings Membership::on_gossip(const net::Address& from, const Gossip& gossip,
                                           bool is_page) {
  const uint32_t sender = gossip.index();
  if (retirement_ || !is_well_formed(sender, gossip.members()) || sender == self_) {
    return Holdings::kStale;
  }
  context_.directory.learn(gossip.members());
  Peer& peer = peers_[sender];
  peer.heard_at = context_.io.now();
  if (peer.asked_at && context_.directory.store_at(from) == sender) {
    peer.ask_after = peer.heard_at + 2 * (peer.heard_at - *peer.asked_at);
    peer.asked_at.reset();
  }
  peer.members = gossip.members();
  peer.applies_at =
      is_from_applicant(gossip) ? gossip.applicants().at(sender).substr(0, kMaxAddressBytes) : "";
  peer.was_restored |= gossip.restored();
  peer.was_blank |= gossip.blank();
  peer.is_refilled =
      gossip.recovering() && (gossip.blank() || gossip.restored() || gossip.filling());
  peer.has_lost_link = false;
  if (!claim_) {
    hear_as_applicant(gossip);
  } else if (is_later(context_.directory.member(self_), *claim_)) {
    claim();
  }

  const bool current = is_current(gossip);
  if (gossip.wants_reply() || (!current && !is_from_applicant(gossip))) {
    peer.reply_to = from;
    peer.reply_may_ask = current;
    peer.reply_about.clear();
    for (int at = 0; is_page && at < gossip.runs_size(); ++at)
      peer.reply_about.push_back(gossip.runs(at).name());
  }
  if (!current || !claim_ || !is_same(gossip.members(self_), *claim_)) return Holdings::kStale;
  if (gossip.has_list()) peer.listed_to = gossip.members(sender);
  peer.is_shunned = context_.options.replace_alone && synced_.filling() && gossip.filling() &&
                    !are_all_restored(gossip);
  if (peer.is_shunned) return Holdings::kStale;
  if (is_page) return is_latest(sender, peer.listed_by) ? Holdings::kLater : Holdings::kStale;
  peer.listed_by = gossip.members(sender);
  if (confirmed(sender)) return Holdings::kLater;
  peer.confirmed_by = gossip.members(sender);
  return Holdings::kConfirming;
}

void Membership::on_word_of_predecessor(const Report& report) {
  const Gossip& gossip = report.holdings();
  if (claim_ || !is_well_formed(gossip.index(), gossip.members())) return;
  context_.directory.learn(gossip.members());
  if (gossip.index() == self_ && report.serving() && !report.cannot_write() && !report.is_held_up())
    claim_after_ = context_.io.now() + kTimeForPredecessor;
}

void Membership::on_link_lost(const net::Address& address) {
  for (const uint32_t peer : others_)
    peers_[peer].has_lost_link |= context_.directory.address(peer) == address;
}

Roster Membership::wanted() const {
  Roster roster = synced_;
  for (uint32_t index = 0; index < kStores; ++index) {
    *roster.mutable_members(index) = context_.directory.member(index);
  }
  if (replacing_ && claim_) roster.set_replaced_at(own_address());
  if (joined_) roster.set_recovered(recovered_);
  if (recovered_) {
    roster.clear_filling();
    roster.clear_blank();
    roster.clear_restored();
  }
  return roster;
}

bool Membership::is_synced() const {
  for (uint32_t index = 0; index < kStores; ++index) {
    if (!is_same(synced_.members(index), context_.directory.member(index))) return false;
  }
  if (recovered_ && (synced_.filling() || synced_.blank() || synced_.restored())) return false;
  return !joined_ || synced_.recovered() == recovered_;
}

void Membership::save(const Roster& roster) {
  if (saving_ || context_.io.now() < save_after_) return;
  saving_ = true;
  context_.write([this, roster] { file_.save(roster); },
                 [this, roster](bool saved) {
                   saving_ = false;
                   if (!saved) {
                     save_after_ = context_.io.now() + kDiskRetry;
                     return;
                   }
                   const bool claimed = !is_same(roster.members(self_), synced_.members(self_));
                   tell_replaced(std::exchange(synced_, roster));
                   if (claimed) announce();
                   advance();
                 });
}

void Membership::tell_replaced(const Roster& before) {
  for (const uint32_t peer : others_) {
    const net::Address& address = before.members(peer).address();
    if (!address.empty() && address != synced_.members(peer).address() &&
        before.members(peer).generation() < synced_.members(peer).generation()) {
      send(context_.io, address, whole_list(peer, false));
    }
  }
}

void Membership::advance() {
  if (retirement_) return;
  if (!is_synced()) return save(wanted());
  for (const uint32_t index : others_) {
    Peer& peer = peers_[index];
    if (!peer.reply_to || context_.io.now() < send_after(index)) continue;
    const bool asks = peer.reply_may_ask && claim_ && !confirmed(index);
    send(context_.io, *std::exchange(peer.reply_to, std::nullopt),
         next_message(index, asks, peer.reply_about));
  }
  if (!joined_ && confirmed(others_[0]) && confirmed(others_[1])) {
    joined_ = true;
    replacing_ = false;
    owner_.on_joined();
  }
}

void Membership::on_recovered() {
  recovered_ = true;
  advance();
}

bool Membership::needs_gossip(uint32_t peer) const {
  return !joined_ || !recovered_ || !replicas_.not_level_with(peer).empty() ||
         peers_[peer].has_lost_link ||
         context_.io.now() >= peers_[peer].heard_at + kLongestSilence ||
         !context_.directory.has_members(peers_[peer].members);
}

void Membership::expect_change(bool has_leader) {
  const net::Time at = context_.io.now() + (has_leader ? kLedGossipDelay : kGossipInterval);
  announce_at_ = std::min(next_announcement(), at);
}

net::Time Membership::idle_until() const {
  net::Time until = next_announcement();
  for (const uint32_t peer : others_) {
    if (peers_[peer].reply_to) until = std::min(until, send_after(peer));
  }
  return until;
}

net::Time Membership::next_announcement() const {
  if (!saving_ && !is_synced()) return net::kAtOnce;
  if (needs_gossip(others_[0]) || needs_gossip(others_[1])) return announce_at_;
  return std::min(peers_[others_[0]].heard_at, peers_[others_[1]].heard_at) + kLongestSilence;
}

void Membership::on_tick() {
  advance();
  const bool claim_is_synced = !claim_ || is_same(*claim_, synced_.members(self_));
  if (!retirement_ && claim_is_synced && context_.io.now() >= announce_at_) announce();
}

// The gossip of thousands of runs must leave a thin link time for records.
bool Membership::is_link_busy(uint32_t peer) const {
  const net::Time now = context_.io.now();
  const std::optional<net::Time>& asked_at = peers_[peer].asked_at;
  const bool reply_may_be_arriving =
      asked_at && now < *asked_at + kLongestSilence &&
      context_.io.receiving_at(context_.directory.address(peer)) >= now - kGossipInterval;
  return now < std::max(peers_[peer].ask_after, send_after(peer)) || reply_may_be_arriving;
}

void Membership::announce() {
  announce_at_ = context_.io.now() + (!joined_     ? kJoiningInterval
                                      : recovered_ ? kGossipInterval
                                                   : kRecoveringInterval);
  for (const net::Address& predecessor :
       std::set{context_.options.predecessor, context_.directory.member(self_).address()}) {
    if (claim_ || predecessor.empty() || predecessor == own_address()) continue;
    Message message;
    message.mutable_report_request()->mutable_listing();
    send(context_.io, predecessor, message);
  }
  const Directory& directory = context_.directory;
  for (const uint32_t peer : others_) {
    if (!needs_gossip(peer) || is_link_busy(peer)) continue;
    const Message message = next_message(peer, true, {});
    send(context_.io, directory.address(peer), message);
    if (const size_t bytes = message.ByteSizeLong(); bytes > kSmallGossipBytes) {
      peers_[peer].asked_at = context_.io.now();
      peers_[peer].ask_after = context_.io.now() + static_cast<int64_t>(bytes) * kSlowestByte;
    }
    // The address on this disk may be older than the one in the cluster file.
    if (!confirmed(peer) && directory.configured().at(peer) != directory.address(peer)) {
      send(context_.io, directory.configured().at(peer), message);
    }
    if (!claim_ && !fellow_applicants_[peer].empty())
      send(context_.io, fellow_applicants_[peer], message);
  }
}

Gossip Membership::gossip() const {
  Gossip gossip;
  gossip.set_index(self_);
  *gossip.mutable_members() = synced_.members();
  gossip.set_filling(synced_.filling());
  gossip.set_blank(synced_.blank());
  gossip.set_restored(synced_.restored());
  gossip.set_recovering(!recovered_ && claim_ && is_same(*claim_, synced_.members(self_)));
  if (is_applicant()) (*gossip.mutable_applicants())[self_] = own_address();
  for (const uint32_t peer : others_) {
    if (!peers_[peer].applies_at.empty())
      (*gossip.mutable_applicants())[peer] = peers_[peer].applies_at;
  }
  owner_.describe(gossip);
  return gossip;
}

Gossip Membership::gossip_for(uint32_t peer, bool wants_reply) const {
  Gossip head = gossip();
  head.set_wants_reply(wants_reply);
  const std::optional<Member>& listed_by = peers_[peer].listed_by;
  head.set_has_list(listed_by && is_same(*listed_by, synced_.members(peer)) &&
                    is_same(*claim_, synced_.members(self_)));
  return head;
}

Message Membership::whole_list(uint32_t peer, bool wants_reply) const {
  Message message;
  Gossip& list = *message.mutable_gossip() = gossip_for(peer, wants_reply);
  for (const auto& [run, replica] : replicas_.all()) owner_.add_run(*replica, list);
  return message;
}

net::Time Membership::send_after(uint32_t peer) const {
  const bool repeats_list =
      !takes_pages(peer) && is_same(peers_[peer].list_sent_to, synced_.members(peer));
  return repeats_list ? peers_[peer].list_after : net::kAtOnce;
}

Message Membership::next_message(uint32_t index, bool wants_reply,
                                 const std::vector<std::string>& about) {
  Peer& peer = peers_[index];
  if (!takes_pages(index)) {
    Message list = whole_list(index, wants_reply);
    if (list.ByteSizeLong() <= kSmallGossipBytes) return list;
    const Member& member = synced_.members(index);
    if (!is_same(std::exchange(peer.list_sent_to, member), member)) peer.list_pause = {};
    peer.list_pause = std::clamp(2 * peer.list_pause, kFirstListPause, kLongestListPause);
    peer.list_after = context_.io.now() + peer.list_pause;
    return list;
  }
  Message message;
  Gossip& page = *message.mutable_page() = gossip_for(index, wants_reply);
  for (const std::string& run : about) {
    if (const Replica* replica = replicas_.find(run)) owner_.add_run(*replica, page);
  }
  if (!about.empty()) return message;
  for (const Replica* replica : next_in_turn(replicas_.not_level_with(index), peer.paged_through,
                                             context_.options.runs_in_a_page)) {
    owner_.add_run(*replica, page);
    peer.paged_through = replica->name();
  }
  return message;
}

std::string Membership::awaited() const {
  std::vector<std::string> names;
  for (const uint32_t peer : others_) {
    if (confirmed(peer)) continue;
    names.push_back(fmt::format("store {} at {}{}", peer, context_.directory.address(peer),
                                peers_[peer].is_shunned ? kAlsoEmpty : ""));
  }
  return fmt::format("{}", fmt::join(names, " and "));
}

}  // namespace laggard::store
