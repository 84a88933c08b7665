#include "store/store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

namespace laggard::store {
namespace {

constexpr net::Time kHeldUp = std::chrono::seconds(10);
constexpr size_t kMostQueuedReads = 1024;
constexpr uint32_t kMostRunningReads = 4;
constexpr size_t kMostIdleRunsCopying = 3;
constexpr size_t kMostIdleRunsWriting = 2;
// At one event. Most of those that it passes over have only just been tried.
constexpr size_t kMostTurnsOffered = 16;

constexpr const char* kLostDisks =
    "it and another store have lost their folders or been restored together, so runs and windows "
    "that only those two held are lost";

}  // namespace

Store::Store(net::Io& io, Disk& disk, StoreOptions options)
    : context_(io, disk, std::move(options)),
      replicas_(context_, *this),
      membership_(context_, replicas_, *this),
      lost_disks_(context_.directory, membership_.synced()),
      scrubber_(context_, replicas_),
      reporter_(context_, replicas_, *this),
      watches_(io),
      segments_(context_, membership_, replicas_),
      segment_refill_(context_, segments_) {
  const std::map<std::string, std::string> denials =
      sync_runs(disk, context_.options.unreadable_state);
  for (const std::string& run : list_runs(disk)) {
    Replica& replica = replicas_.find_or_add(run);
    denials.contains(run) ? replica.leave_unread(denials.at(run)) : replica.load();
    if (replica.is_being_removed()) replica.advance();
  }
}

void Store::on_written(Replica& replica) {
  notify(replica);
  if (replica.state().has_removal()) segments_.drop_all(replica.name());
  membership_.expect_change(replica.led() && !replica.state().committed().ended());
  replicas_.note_change(replica);
  note_recovery();
  start_copy(replica);
  give_idle_turns();
}

bool Store::ready(const Replica* replica) const {
  return membership_.joined() && (replica == nullptr || replica->recovered());
}

bool Store::recovered() const {
  return membership_.joined() && replicas_.those(Replicas::kUnrecovered).empty() &&
         segment_refill_.done();
}

std::string Store::why_it_takes_no_more() const {
  const size_t runs = replicas_.totals().runs;
  const size_t names = replicas_.all().size() - replicas_.totals().removed;
  if (runs >= kMaxRuns)
    return fmt::format("it holds {} runs and takes no more until some are removed", runs);
  if (names < kMaxNames) return {};
  return fmt::format(
      "jobs that recorded nothing have reserved {} names, and it takes no more until some are "
      "removed with --force; they have a state file and no log",
      names - runs);
}

void Store::on_message(const net::Address& from, net::Service service, std::string_view bytes) {
  if (auto message = parse_segment_message(service, bytes)) {
    if (!segment_refill_.on_message(*message)) segments_.on_message(from, *std::move(message));
    return note_recovery();
  }
  if (service == net::Service::kEcho)
    return context_.io.send(from, service, std::make_shared<const std::string>(bytes));
  if (service != net::Service::kStore) return;
  std::optional<Message> message = parse(bytes);
  if (!message) return;
  if (message->has_ask()) on_ask(from, *message->mutable_ask());
  if (message->has_read()) on_read(from, message->read());
  if (message->has_data()) on_data(from, *message->mutable_data());
  if (message->has_gossip()) on_gossip(from, message->gossip(), /*is_page=*/false);
  if (message->has_page()) on_gossip(from, message->page(), /*is_page=*/true);
  if (message->has_report()) membership_.on_word_of_predecessor(message->report());
  if (message->has_report_request()) reporter_.on_request(from, message->report_request());
  if (message->has_health_request()) reporter_.send_health(from);
}

void Store::on_gone(const net::Address& peer) {
  for (Replica* replica : next_in_turn(replicas_.those(Replicas::kWithLeader)))
    replica->on_gone(peer);
  reporter_.on_gone(peer);
}

void Store::on_tick() {
  if (retirement()) return context_.stop();
  membership_.on_tick();
  for (Replica* replica : next_in_turn(replicas_.those(Replicas::kNeedingTick))) {
    replica->on_tick();
    if (replica->is_wanted()) start_copy(*replica);
  }
  give_idle_turns();
  scrubber_.on_tick();
  reporter_.on_tick();
  segment_refill_.on_tick();
  segments_.sweep([this](const std::string& run) {
    const Replica* replica = replicas_.find(run);
    return replica && ready(replica) ? replica->state().committed() : Mark();
  });
  note_recovery();
}

net::Time Store::idle_until() const {
  const auto has_any = [this](Replicas::Kind kind) { return !replicas_.those(kind).empty(); };
  if (retirement() || !has_recovered_ || has_any(Replicas::kNeedingTick) ||
      has_any(Replicas::kBehind) || has_any(Replicas::kAwaitingTurn)) {
    return net::kAtOnce;
  }
  return std::min({membership_.idle_until(), scrubber_.idle_until(), reporter_.idle_until()});
}

void Store::note_recovery() {
  if (membership_.joined() && segment_refill_.done()) segments_.note_refilled();
  // Until the runs' states say that they may lack records, only the roster remembers why.
  if (has_recovered_ || !recovered() || !replicas_.those(Replicas::kOwingMark).empty()) return;
  has_recovered_ = true;
  spdlog::info("store {} is serving", context_.options.index);
  membership_.on_recovered();
}

void Store::on_ask(const net::Address& from, Ask& ask) {
  const std::string& run = ask.run();
  if (!is_run_name(run)) return;
  // All of a run's rows may have been sealed before its first record.
  if (ask.intent() == Ask::RESERVE && segments_.has_any(run)) ask.set_intent(Ask::LOOK);
  if (ask.has_removal()) replicas_.find_or_add(run).remove(ask.removal());
  Replica* replica = replicas_.find(run);
  const bool only_looks = ask.intent() == Ask::LOOK || ask.intent() == Ask::CANVASS;
  const bool changes = !only_looks || ask.chosen().records() > 0 || ask.has_removal();
  if (!replica && changes && why_it_takes_no_more().empty()) replica = &replicas_.find_or_add(run);
  const bool was_writing = replica && replica->writing();
  if (replica) {
    replica->note_client();
    // A candidate's mark is from its last term, and the stores may have lost those records since.
    if (ask.intent() != Ask::CANVASS && ask.intent() != Ask::PREPARE)
      replica->learn_chosen(ask.chosen());
    if (ready(replica)) replica->on_ask(from, ask);
    if (ask.intent() == Ask::LOOK && watches_.keeps_asking(run, from)) replica->doubt_leader();
    replica->advance();
    start_copy(*replica);
  }
  const bool is_watched = watches_.renew(run, from, ask.serial(), changes || !ready(replica));
  // The status after the write is the answer. If the disk is slow, the client asks again.
  if (is_watched && changes && replica && replica->writing() && !was_writing) return;
  send_status(from, run, ask.serial());
}

void Store::send_status(const net::Address& to, const std::string& run, uint64_t serial) {
  Message message;
  Status& status = *message.mutable_status();
  status.set_serial(serial);
  status.set_sequence(++status_sequence_);
  status.set_index(context_.options.index);
  *status.mutable_members() = membership_.synced().members();
  status.set_piece_bytes(context_.options.piece_bytes);
  const Replica* replica = replicas_.find(run);
  status.set_ready(ready(replica));
  status.set_cannot_write(!context_.disk_problem().empty());
  const uint64_t left = kMaxRemovals - std::min(kMaxRemovals, replicas_.totals().removed);
  status.set_removals_left(replica && !replica->denial().empty() ? 0 : left);
  if (replica) replica->describe(status);
  send(context_.io, to, message);
}

void Store::notify(const Replica& replica) {
  const bool ended = replica.state().committed().ended();
  watches_.visit(replica.name(), [&](const auto& run, const auto& client, const auto& watch) {
    if (watch.awaits_change || ended) send_status(client, run, watch.serial);
  });
}

void Store::on_joined() {
  for (const auto& [run, replica] : replicas_.all()) replica->inherit_reservation();
  look_for_loss();
  note_recovery();
  watches_.visit_all([this](const auto& run, const auto& client, const auto& watch) {
    send_status(client, run, watch.serial);
  });
}

// Committed bytes are true whatever else the disk has lost, so these are served during recovery
// too.
void Store::on_read(const net::Address& from, Read read) {
  Replica* replica = replicas_.find(read.run());
  // That answers no question, but tells the reader why it gets nothing.
  if (replica && replica->state().has_removal()) send_status(from, read.run(), /*serial=*/0);
  Mark wanted;
  wanted.set_origin(read.origin());
  if (!replica || read.offset() >= read.end() || replica->is_other_log(wanted) ||
      replica->is_disputed()) {
    return send_data(from, read.id(), {});
  }
  if (unanswered_reads_.contains({from, read.id()})) {
    Data word;
    word.set_working(true);
    return read.wants_word() ? send_data(from, read.id(), word) : void();
  }
  if (!replica->may_lack_records()) replica->learn_chosen(read.chosen());
  replica->advance();

  const RunState& state = replica->state();
  const uint64_t committed_bytes = state.committed().bytes();
  if (read.offset() < committed_bytes && reads_.size() < kMostQueuedReads) {
    read.set_end(std::min(read.end(), committed_bytes));
    unanswered_reads_.emplace(from, read.id());
    reads_.push_back({from, std::move(read)});
    return start_reads();
  }
  Data data;
  const Mark& voted = state.vote().mark();
  if (state.has_vote() && read.vote_chain() == voted.chain() && read.offset() >= committed_bytes &&
      read.offset() < voted.bytes() &&
      (read.end() == voted.bytes() || read.kind() == Read::HEADS)) {
    data.set_total(voted.bytes() - read.offset());
    data.set_data(replica->vote_record().substr(read.offset() - committed_bytes,
                                                context_.options.piece_bytes));
  }
  send_data(from, read.id(), std::move(data));
}

void Store::start_reads() {
  for (; running_reads_ < kMostRunningReads && !reads_.empty(); reads_.pop_front()) {
    ++running_reads_;
    const auto& [from, read] = reads_.front();
    auto data = std::make_shared<Data>();
    context_.read(
        [&files = replicas_.at(read.run()).files(), read = read, data,
         most_bytes = context_.options.piece_bytes] { *data = files.read(read, most_bytes); },
        [this, from = from, id = read.id(), data](bool) {
          --running_reads_;
          unanswered_reads_.erase({from, id});
          send_data(from, id, std::move(*data));
          start_reads();
        });
  }
}

void Store::send_data(const net::Address& to, uint64_t id, Data data) {
  Message message;
  *message.mutable_data() = std::move(data);
  message.mutable_data()->set_id(id);
  send(context_.io, to, message);
}

void Store::on_data(const net::Address& from, Data& data) {
  if (scrubber_.on_data(from, data)) return;
  for (const auto& [run, replica] : replicas_.those(Replicas::kCopying)) {
    if (replica->on_data(from, data)) return;
  }
}

// A run with a client never waits its turn, since its next save may depend on this store.
void Store::start_copy(Replica& replica) {
  if (!replica.wants_copy()) return;
  if (!replica.is_wanted()) {
    if (replicas_.those(Replicas::kCopying).size() >= kMostIdleRunsCopying) return;
    last_to_copy_ = replica.name();
  }
  replica.start_copy();
}

bool Store::has_idle_turn() const {
  return replicas_.those(Replicas::kWritingInTurn).size() < kMostIdleRunsWriting;
}

// In turn, so that runs that cannot be copied or written just now do not keep the others waiting.
void Store::give_idle_turns() {
  for (Replica* replica :
       next_in_turn(replicas_.those(Replicas::kBehind), last_to_copy_, kMostTurnsOffered))
    start_copy(*replica);
  for (Replica* replica :
       next_in_turn(replicas_.those(Replicas::kAwaitingTurn), last_to_write_, kMostTurnsOffered)) {
    if (!has_idle_turn()) return;
    last_to_write_ = replica->name();
    replica->advance();
  }
}

void Store::on_gossip(const net::Address& from, const Gossip& gossip, bool is_page) {
  const Membership::Holdings holdings = membership_.on_gossip(from, gossip, is_page);
  const bool is_stale = holdings == Membership::Holdings::kStale;
  if (is_page ? !is_stale : membership_.is_current(gossip)) note_holdings(gossip, is_page);
  if (!is_stale) merge(gossip, holdings, is_page);
  look_for_loss();
  membership_.advance();
  give_idle_turns();
}

void Store::merge(const Gossip& gossip, Membership::Holdings holdings, bool is_page) {
  const uint32_t peer = gossip.index();
  const bool confirms = holdings == Membership::Holdings::kConfirming;
  if (confirms) {
    lost_disks_.on_confirmation(gossip);
    segment_refill_.begin(peer, gossip.has_segments());
  }
  if (!is_page) {  // The peer lacks any run that it does not list.
    for (const auto& [run, replica] : replicas_.all()) {
      if (confirms) replica->stop_awaiting(peer);
      replicas_.note_level(peer, *replica, false);
    }
  }
  for (const RunEntry& entry : gossip.runs()) {
    if (!is_run_name(entry.name())) continue;
    // Files that a peer may not open are the one lost disk that is allowed for, unless this is one.
    if (entry.is_unread() && !lost_disks_.may_include_own()) continue;
    Replica& replica = replicas_.find_or_add(entry.name());
    replica.learn_from(peer, entry, ready(&replica));
    confirms ? replica.owe(peer, entry) : replica.renegotiate(peer, entry);
    replica.advance();
    replicas_.note_level(peer, replica, replica.is_level_with(entry.state()));
  }
}

void Store::note_holdings(const Gossip& gossip, bool is_page) {
  std::map<std::string_view, const RunState*> held;
  for (const RunEntry& entry : gossip.runs()) held[entry.name()] = &entry.state();
  if (!is_page) {
    for (const auto& [run, replica] : replicas_.all())
      held.try_emplace(run, &RunState::default_instance());
  }
  for (const RunEntry& entry : gossip.runs()) {
    if (entry.is_unread()) held.erase(entry.name());
  }
  bool has_less = false;
  for (const auto& [run, state] : held) {
    Replica* replica = replicas_.find(run);
    if (!replica) continue;
    has_less |= replica->held_more(gossip.index(), *state);
    replica->note_held(gossip.index(), *state);
  }
  lost_disks_.on_gossip(gossip, has_less);
}

void Store::look_for_loss() {
  if (has_told_of_loss_ || !membership_.joined() || !lost_disks_.include_own_and_a_peers()) return;
  has_told_of_loss_ = true;
  spdlog::error("store {}: {}", context_.options.index, kLostDisks);
  membership_.expect_change(false);
  for (const auto& [run, replica] : replicas_.all()) {
    replica->note_lost_records();
    replica->advance();
    if (replica->may_lack_records()) replicas_.note_change(*replica);
  }
}

void Store::describe(Gossip& gossip) const {
  lost_disks_.describe(gossip);
  gossip.set_has_segments(!segments_.is_empty());
}

void Store::add_run(const Replica& replica, Gossip& gossip) const {
  RunEntry& entry = *gossip.add_runs();
  entry.set_name(replica.name());
  *entry.mutable_state() = replica.state();
  entry.mutable_state()->set_may_lack_records(replica.may_lack_records());
  if (!ready(&replica)) entry.set_identity(replica.loaded_identity());
  replica.describe_fork(entry);
  entry.set_is_unread(!replica.denial().empty());
  entry.set_led(replica.led());
  entry.set_doubted(replica.doubted());
  entry.set_standing(ready(&replica)         ? RunEntry::MERGED
                     : replica.is_disputed() ? RunEntry::DISPUTED
                                             : RunEntry::MERGING);
}

Report Store::health() const {
  Report report;
  *report.mutable_holdings() = membership_.gossip();
  report.set_serving(serving());
  report.set_problem(problem());
  report.set_cannot_write(!context_.disk_problem().empty());
  report.set_is_held_up(context_.held_up_for() >= kHeldUp);
  report.set_serves_other_runs(membership_.joined() && !membership_.filling() &&
                               replicas_.those(Replicas::kUnrecovered).size() ==
                                   replicas_.those(Replicas::kWithoutCopy).size());
  report.set_damaged_records(scrubber_.damaged_records());
  report.set_repaired_records(scrubber_.repaired_records());
  report.set_records(replicas_.totals().records);
  report.set_bytes(replicas_.totals().bytes);
  return report;
}

// The gravest one.
std::string Store::problem() const {
  const auto first = [this](Replicas::Kind kind) {
    return replicas_.those(kind).empty() ? nullptr : replicas_.those(kind).begin()->second;
  };
  if (!context_.disk_problem().empty()) return std::string(context_.disk_problem());
  if (context_.held_up_for() >= kHeldUp) {
    return fmt::format("{}its disk, where a write has hung for {} s", kAwaitsPeers,
                       context_.held_up_for() / std::chrono::seconds(1));
  }
  if (context_.reads_held_up_for() >= kHeldUp) {
    return fmt::format("{}its disk, where a read has hung for {} s", kAwaitsPeers,
                       context_.reads_held_up_for() / std::chrono::seconds(1));
  }
  if (const std::string peers = membership_.awaited(); !peers.empty()) return kAwaitsPeers + peers;
  if (const Replica* run = first(Replicas::kDisputed)) {
    return fmt::format(
        "a peer has another run called {}; if that lasts, move the older one's files away",
        run->name());
  }
  if (const Replica* run = first(Replicas::kWithoutCopy)) return run->why_no_copy();
  if (!segment_refill_.done() && !segments_.problem().empty()) return segments_.problem();
  if (const std::string unread = segment_refill_.unread(); !unread.empty())
    return kAwaitsPeers + unread;
  if (!segment_refill_.done()) return fmt::format("{}its peers' segments", kAwaitsPeers);
  if (has_told_of_loss_) return kLostDisks;
  if (const Replica* run = first(Replicas::kLackingRecords)) {
    return fmt::format(
        "two stores lost their folders while run {} was open, so it may lack windows", run->name());
  }
  return why_it_takes_no_more();
}

}  // namespace laggard::store
