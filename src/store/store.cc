#include "store/store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

namespace laggard::store {
namespace {

constexpr net::Time kWatchTime = std::chrono::seconds(1);
// Followers and watchers ask less often.
constexpr net::Time kImpatience = std::chrono::milliseconds(200);
constexpr net::Time kHeldUp = std::chrono::seconds(10);
constexpr size_t kMostWatches = 4096;
constexpr size_t kMostQueuedReads = 1024;
constexpr uint32_t kMostRunningReads = 4;
constexpr size_t kMostIdleRunsCopying = 3;

constexpr const char* kLostDisks =
    "it and another store have lost their folders or been restored together, so runs and windows "
    "that only those two held are lost";

}  // namespace

Store::Store(net::Io& io, Disk& disk, StoreOptions options)
    : context_(io, disk, std::move(options)),
      membership_(
          context_, [this](Gossip& gossip) { add_runs(gossip); }, [this] { on_joined(); }),
      lost_disks_(context_.directory, membership_.synced()),
      scrubber_(context_, replicas_) {
  for (const std::string& run : list_runs(disk)) find_or_add(run)->load();
  if (!replicas_.empty()) disk.sync(kRunsFolder);
}

Replica* Store::find(std::string_view run) {
  const auto found = replicas_.find(run);
  return found == replicas_.end() ? nullptr : &found->second;
}

Replica* Store::find_or_add(const std::string& run) {
  if (Replica* replica = find(run)) return replica;
  const auto on_change = [this, run] {
    notify(run);
    membership_.note_change(replicas_.at(run).led() &&
                            !replicas_.at(run).state().committed().ended());
    note_recovery();
    start_copy(run, replicas_.at(run));
  };
  return &replicas_.try_emplace(run, context_, run, on_change).first->second;
}

bool Store::ready(const Replica* replica) const {
  return membership_.joined() && (replica == nullptr || replica->recovered());
}

bool Store::recovered() const {
  return membership_.joined() &&
         std::ranges::all_of(replicas_, [](const auto& entry) { return entry.second.recovered(); });
}

std::string Store::why_it_takes_no_more() const {
  if (replicas_.size() < kMaxRuns) return {};
  const size_t runs = std::ranges::count_if(
      replicas_, [](const auto& entry) { return entry.second.state().committed().records() > 0; });
  if (runs >= kMaxRuns) return fmt::format("it holds {} runs and takes no more", runs);
  if (replicas_.size() < kMaxNames) return {};
  return fmt::format(
      "jobs that recorded nothing have reserved {} names, and it takes no more until their state "
      "files, which have no log, are removed",
      replicas_.size() - runs);
}

void Store::on_message(const net::Address& from, net::Service service, std::string_view bytes) {
  if (service != net::Service::kStore) return;
  std::optional<Message> message = parse(bytes);
  if (!message) return;
  if (message->has_ask()) on_ask(from, *message->mutable_ask());
  if (message->has_read()) on_read(from, message->read());
  if (message->has_data()) on_data(from, *message->mutable_data());
  if (message->has_gossip()) on_gossip(from, message->gossip());
  if (message->has_report()) membership_.on_word_of_predecessor(message->report().holdings());
  if (message->has_report_request()) on_report_request(from);
}

void Store::on_gone(const net::Address& peer) {
  for (auto& [run, replica] : replicas_) replica.on_gone(peer);
  std::erase_if(watches_, [&](const auto& entry) { return entry.first.second == peer; });
}

void Store::on_tick() {
  if (retirement()) return context_.stop();
  membership_.on_tick();
  for (auto& [run, replica] : replicas_) replica.on_tick();
  some_behind_ = false;
  start_copies();
  scrubber_.on_tick();
  forget_old_watches();
  note_recovery();
}

void Store::forget_old_watches() {
  const net::Time now = context_.io.now();
  std::erase_if(watches_, [&](const auto& entry) { return entry.second.until < now; });
}

net::Time Store::idle_until() const {
  if (retirement() || !has_recovered_ || some_behind_ || !context_.disk_problem().empty()) {
    return net::kAtOnce;
  }
  return std::min(membership_.idle_until(), scrubber_.idle_until());
}

void Store::note_recovery() {
  if (has_recovered_ || !recovered()) return;
  has_recovered_ = true;
  spdlog::info("store {} is serving", context_.options.index);
  membership_.on_recovered();
}

void Store::on_ask(const net::Address& from, Ask& ask) {
  const std::string& run = ask.run();
  if (!is_run_name(run)) return;
  Replica* replica = find(run);
  const bool only_looks = ask.intent() == Ask::LOOK || ask.intent() == Ask::CANVASS;
  const bool changes = !only_looks || ask.chosen().records() > 0;
  if (!replica && changes && why_it_takes_no_more().empty()) replica = find_or_add(run);
  const bool was_writing = replica && replica->writing();
  if (replica) {
    // A candidate's mark is from its last term, and the stores may have lost those records since.
    if (ask.intent() != Ask::CANVASS && ask.intent() != Ask::PREPARE)
      replica->learn_chosen(ask.chosen());
    if (ready(replica)) replica->on_ask(from, ask);
    if (ask.intent() == Ask::LOOK && keeps_asking(from, run)) replica->doubt_leader();
    replica->advance();
    start_copy(run, *replica);
  }
  if (watches_.size() >= kMostWatches) forget_old_watches();
  if (watches_.size() < kMostWatches || watches_.contains({run, from})) {
    watches_[{run, from}] = {ask.serial(), context_.io.now() + kWatchTime,
                             changes || !ready(replica)};
    // The status after the write is the answer. If the disk is slow, the client asks again.
    if (changes && replica && replica->writing() && !was_writing) return;
  }
  send_status(from, run, ask.serial());
}

// Then it waits for something, such as a vote that only a leader can settle.
bool Store::keeps_asking(const net::Address& client, const std::string& run) const {
  const auto watch = watches_.find({run, client});
  return watch != watches_.end() &&
         context_.io.now() < watch->second.until - kWatchTime + kImpatience;
}

void Store::send_status(const net::Address& to, const std::string& run, uint64_t serial) {
  Message message;
  Status& status = *message.mutable_status();
  status.set_serial(serial);
  status.set_sequence(++status_sequence_);
  status.set_index(context_.options.index);
  *status.mutable_members() = membership_.synced().members();
  status.set_piece_bytes(context_.options.piece_bytes);
  const Replica* replica = find(run);
  status.set_ready(ready(replica));
  if (replica) replica->describe(status);
  send(context_.io, to, message);
}

void Store::notify(const std::string& run) {
  const bool ended = replicas_.at(run).state().committed().ended();
  for (auto entry = watches_.lower_bound({run, ""});
       entry != watches_.end() && entry->first.first == run; ++entry) {
    const Watch& watch = entry->second;
    if ((watch.awaits_change || ended) && context_.io.now() <= watch.until)
      send_status(entry->first.second, run, watch.serial);
  }
}

void Store::on_joined() {
  look_for_loss();
  note_recovery();
  for (const auto& [key, watch] : watches_) send_status(key.second, key.first, watch.serial);
}

// Committed bytes are true whatever else the disk has lost, so these are served during recovery
// too.
void Store::on_read(const net::Address& from, Read read) {
  Replica* replica = find(read.run());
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
  some_behind_ |= replica->is_behind();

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
  for (const auto& [run, replica] : copying_) {
    if (replica->on_data(from, data)) return;
  }
}

// A run with a leader never waits its turn, since its next save may depend on this store.
void Store::start_copy(const std::string& run, Replica& replica) {
  some_behind_ |= replica.is_behind();
  if (!replica.wants_copy()) return;
  std::erase_if(copying_, [](const auto& entry) { return !entry.second->copying(); });
  if (!replica.led() && copying_.size() >= kMostIdleRunsCopying) return;
  replica.start_copy();
  copying_[run] = &replica;
  last_to_copy_ = run;
}

// In turn, so that runs that cannot be copied just now do not keep the others waiting.
void Store::start_copies() {
  auto entry = replicas_.upper_bound(last_to_copy_);
  for (size_t left = replicas_.size(); left > 0; --left, ++entry) {
    if (entry == replicas_.end()) entry = replicas_.begin();
    start_copy(entry->first, entry->second);
  }
}

void Store::on_gossip(const net::Address& from, const Gossip& gossip) {
  using Holdings = Membership::Holdings;
  const Holdings holdings = membership_.on_gossip(from, gossip);
  if (membership_.is_current(gossip)) note_holdings(gossip);
  if (holdings == Holdings::kConfirming) {
    lost_disks_.on_confirmation(gossip);
    for (auto& [run, replica] : replicas_) replica.stop_awaiting(gossip.index());
  }
  for (const RunEntry& entry : gossip.runs()) {
    if (holdings == Holdings::kStale || !is_run_name(entry.name())) continue;
    Replica& replica = *find_or_add(entry.name());
    // A copy that is not merged may be that of a removed run, whose name a later one has taken.
    const bool is_merging =
        entry.standing() == RunEntry::MERGING || entry.standing() == RunEntry::DISPUTED;
    if (!is_merging || (replica.state().committed().records() > 0 &&
                        !replica.has_replaced_records_of(entry.state())))
      replica.learn_chosen(entry.state().committed());
    if (holdings == Holdings::kConfirming) replica.owe(gossip.index(), entry);
    if (holdings == Holdings::kLater) replica.renegotiate(gossip.index(), entry);
    replica.learn_of_loss(entry);
    replica.advance();
  }
  if (holdings != Holdings::kStale) membership_.note_level(gossip.index(), is_level_with(gossip));
  look_for_loss();
  membership_.advance();
  start_copies();
}

void Store::note_holdings(const Gossip& gossip) {
  std::map<std::string_view, const RunState*> listed;
  for (const RunEntry& entry : gossip.runs()) listed[entry.name()] = &entry.state();
  bool has_less = false;
  for (auto& [run, replica] : replicas_) {
    const auto found = listed.find(run);
    const RunState& state = found == listed.end() ? RunState::default_instance() : *found->second;
    has_less |= replica.held_more(gossip.index(), state);
    replica.note_held(gossip.index(), state);
  }
  lost_disks_.on_gossip(gossip, has_less);
}

void Store::look_for_loss() {
  if (has_told_of_loss_ || !membership_.joined() || !lost_disks_.include_own_and_a_peers()) return;
  has_told_of_loss_ = true;
  spdlog::error("store {}: {}", context_.options.index, kLostDisks);
  for (auto& [run, replica] : replicas_) {
    replica.note_lost_records();
    replica.advance();
  }
  membership_.note_change(false);
}

std::string Store::what_is_lost() const {
  if (has_told_of_loss_) return kLostDisks;
  for (const auto& [run, replica] : replicas_) {
    const Mark& committed = replica.state().committed();
    if (replica.may_lack_records() && committed.records() > 0 && !committed.ended()) {
      return fmt::format(
          "two stores lost their folders while run {} was open, so it may lack windows", run);
    }
  }
  return {};
}

bool Store::is_level_with(const Gossip& gossip) const {
  size_t same = 0;
  for (const RunEntry& entry : gossip.runs()) {
    const auto own = replicas_.find(entry.name());
    same += own != replicas_.end() && own->second.state().committed() == entry.state().committed();
  }
  return same == replicas_.size();
}

void Store::add_runs(Gossip& gossip) const {
  lost_disks_.describe(gossip);
  for (const auto& [run, replica] : replicas_) {
    RunEntry& entry = *gossip.add_runs();
    entry.set_name(run);
    *entry.mutable_state() = replica.state();
    entry.mutable_state()->set_may_lack_records(replica.may_lack_records());
    if (!ready(&replica)) entry.set_identity(replica.loaded_identity());
    entry.set_led(replica.led());
    entry.set_doubted(replica.doubted());
    entry.set_standing(ready(&replica)         ? RunEntry::MERGED
                       : replica.is_disputed() ? RunEntry::DISPUTED
                                               : RunEntry::MERGING);
  }
}

void Store::on_report_request(const net::Address& from) {
  Message message;
  Report& report = *message.mutable_report();
  for (auto& [run, replica] : replicas_) replica.doubt_leader();
  *report.mutable_holdings() = membership_.gossip();
  report.set_serving(serving());
  report.set_problem(std::string(context_.disk_problem()));
  report.set_cannot_write(!report.problem().empty());
  report.set_is_held_up(context_.held_up_for() >= kHeldUp);
  if (report.problem().empty() && report.is_held_up()) {
    report.set_problem(fmt::format("{}its disk, which has finished no write for {} s", kAwaitsPeers,
                                   context_.held_up_for() / std::chrono::seconds(1)));
  }
  if (report.problem().empty() && !membership_.awaited().empty()) {
    report.set_problem(kAwaitsPeers + membership_.awaited());
  }
  for (const auto& [run, replica] : replicas_) {
    if (!report.problem().empty() || !replica.is_disputed()) continue;
    report.set_problem(fmt::format(
        "a peer has another run called {}; if that lasts, move the older one's files away", run));
  }
  report.set_serves_other_runs(membership_.joined() && !membership_.filling());
  for (const auto& [run, replica] : replicas_) {
    if (replica.recovered()) continue;
    if (!replica.finds_no_copy()) {
      report.set_serves_other_runs(false);
    } else if (report.problem().empty()) {
      report.set_problem(fmt::format("{}a sound copy of record {} of run {}", kAwaitsPeers,
                                     replica.state().committed().records(), run));
    }
  }
  if (report.problem().empty()) report.set_problem(what_is_lost());
  if (report.problem().empty()) report.set_problem(why_it_takes_no_more());
  report.set_damaged_records(scrubber_.damaged_records());
  report.set_repaired_records(scrubber_.repaired_records());
  send(context_.io, from, message);
}

}  // namespace laggard::store
