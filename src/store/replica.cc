#include "store/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "model/check.h"

namespace laggard::store {
namespace {

constexpr net::Time kCopyRetry = std::chrono::milliseconds(50);
// However many candidates ask.
constexpr net::Time kDoubtRetry = std::chrono::milliseconds(100);

// How far a log has got. A vote matters only until its record is committed.
std::pair<uint64_t, uint64_t> progress(const RunState& state) {
  return {state.committed().records(), state.vote().epoch()};
}

bool covers(const RunState& ours, const RunState& theirs) {
  return !are_of_different_logs(ours.committed(), theirs.committed()) &&
         ours.promised() >= theirs.promised() && progress(ours) >= progress(theirs);
}

}  // namespace

Replica::Replica(Context& context, std::string run, Owner& owner)
    : context_(context),
      run_(std::move(run)),
      owner_(owner),
      files_(context.disk, run_),
      fetcher_(context.io, context.directory, context.options.index),
      fork_(context, files_, [this] {
        advance();
        owner_.on_written(*this);
      }) {}

void Replica::load() {
  LoadedRun loaded = files_.load(context_.options.unreadable_state);
  was_unread_ = loaded.is_unread;
  state_ = std::move(loaded.state);
  vote_record_ = std::make_shared<std::string>(std::move(loaded.vote_record));
  promise_ = state_.promised();
  chosen_ = state_.committed();
  had_records_ = chosen_.records() > 0;
  identity_ =
      had_records_ ? identity_digest(files_.identity().value_or("")) : state_.reserved_for();
  may_lack_records_ = state_.may_lack_records();
  fork_.start(state_);
  if (state_.held_size() == int{kStores}) std::ranges::copy(state_.held(), held_.begin());
  state_.clear_held();
  if (state_.has_removal()) {
    remove(state_.removal());
    rewrite_ = files_.log_bytes() > 0;
  }
  owner_.on_touched(*this);
}

void Replica::leave_unread(std::string denial) {
  denial_ = std::move(denial);
  spdlog::error("store {}: {}", context_.options.index, why_no_copy());
  owner_.on_touched(*this);
}

void Replica::on_ask(const net::Address& from, Ask& ask) {
  if (removal_) return;
  if (ask.intent() == Ask::CANVASS) return doubt_leader(/*for_candidate=*/true);
  if (ask.epoch() < promise_ || is_other_log(ask.chosen())) return;
  if (ask.intent() == Ask::PREPARE && !led()) promise_ = ask.epoch();
  if (ask.intent() == Ask::RESERVE && promise_ == 0) {
    promise_ = ask.epoch();
    identity_ = ask.reserved_for();
  }
  if (ask.intent() == Ask::RESIGN && ask.epoch() == promise_) leader_.clear();
  if (ask.intent() != Ask::LEAD) return;
  promise_ = ask.epoch();
  leader_ = from;
  leader_heard_at_ = context_.io.now();
  led_until_ = net::kNoDeadline;  // Until it leaves a doubt unanswered.
  follow(ask.chosen());
  if (ask.has_piece()) receive(ask.epoch(), *ask.mutable_piece());
}

// The leader's word replaces any other, which may be of records that two lost disks took along.
void Replica::follow(const Mark& chosen) {
  if (chosen.records() < state_.committed().records()) return;
  chosen_ = chosen;
  if (chosen.records() <= records_with_vote(state_)) return;
  // It has not voted for that record, so both peers have.
  for (uint64_t& held : held_) held = std::max(held, chosen.records());
}

// It goes on after the lease has ended, so that a leader that was only cut off gets it back.
void Replica::doubt_leader(bool for_candidate) {
  const net::Time now = context_.io.now();
  if (leader_.empty() || now - leader_heard_at_ < kLease - kDoubtTime) return;
  led_until_ = std::min(led_until_, now + kDoubtTime);
  if (now < doubt_after_) return;
  doubt_after_ = now + kDoubtRetry;
  Message message;
  message.mutable_doubt()->set_for_candidate(for_candidate);
  send(context_.io, leader_, message);
}

void Replica::on_gone(const net::Address& peer) {
  if (peer != leader_) return;
  leader_.clear();
  owner_.on_touched(*this);
}

void Replica::receive(uint64_t epoch, Piece& piece) {
  const uint64_t record_bytes = piece.mark().last_bytes();
  if (record_bytes == 0 || record_bytes > kMaxRecordBytes) return;
  if (!incoming_ || std::pair(epoch, piece.mark().records()) >
                        std::pair(incoming_->vote.epoch(), incoming_->vote.mark().records())) {
    incoming_ = {{}, std::make_shared<std::string>()};
    incoming_->vote.set_epoch(epoch);
    *incoming_->vote.mutable_mark() = piece.mark();
  }
  std::string& record = *incoming_->record;
  if (incoming_->vote.epoch() != epoch || incoming_->vote.mark() != piece.mark() ||
      incoming_->whole() || piece.offset() != record.size() ||
      piece.data().size() > record_bytes - record.size()) {
    return;
  }
  if (record.empty()) {
    record = std::move(*piece.mutable_data());
    record.reserve(record_bytes);
  } else {
    record += piece.data();
  }
}

void Replica::learn_chosen(const Mark& mark) {
  if (removal_ || is_other_log(mark)) return;
  if (mark.records() > chosen_.records() || are_of_different_logs(mark, chosen_)) chosen_ = mark;
}

void Replica::owe(uint32_t peer, const RunEntry& entry) {
  peers_promise_ = std::max(peers_promise_, entry.state().promised());
  if (!is_other_log(entry.state().committed()))
    promise_ = std::max(promise_, entry.state().promised());
  must_match_.at(peer) = entry;
  if (entry.state().promised() == peers_promise_) peers_reservation_ = entry.state().reserved_for();
  a_peer_has_records_ |= records_with_vote(entry.state()) > 0;
  peers_identity_.at(peer) = std::max(entry.identity(), entry.state().reserved_for());
  never_had_any_.at(peer) = had_records_ && entry.standing() == RunEntry::MERGED &&
                            entry.state().committed().records() == 0 && !entry.state().has_vote();
}

void Replica::renegotiate(uint32_t peer, const RunEntry& entry) {
  if (!must_match_.at(peer)) return;
  const Mark &owed = must_match_[peer]->state().committed(), &now = entry.state().committed();
  if (now.records() <= owed.records() || is_other_log(owed) || must_match_[peer]->is_unread())
    owe(peer, entry);
}

// Only once both peers are heard. A copy of a reservation that failed would otherwise count as a
// second word against the other peer's log.
void Replica::inherit_reservation() {
  if (removal_ || identity_ != 0 || state_.committed().records() > 0) return;
  if (peers_reservation_ == 0 || a_peer_has_records_) return;
  identity_ = peers_reservation_;
  rewrite_state();
}

void Replica::stop_awaiting(uint32_t peer) {
  must_match_.at(peer).reset();
  owner_.on_touched(*this);
}

// It forgets what was chosen, or it would never commit the records that take those places.
void Replica::note_lost_records() {
  if (removal_ || state_.committed().ended()) return;
  may_lack_records_ = true;
  chosen_ = state_.committed();
}

void Replica::learn_from(uint32_t peer, const RunEntry& entry, bool is_ready) {
  const RunState& theirs = entry.state();
  if (theirs.has_removal()) remove(theirs.removal());
  if (removal_ || is_other_log(theirs.committed())) return;
  if (theirs.may_lack_records() && !may_lack_records_) note_lost_records();
  // To have heard of a fork says that this log is on its right side, so that must be settled first.
  const bool is_settled = is_ready || !had_records_;
  if (is_settled && entry.standing() == RunEntry::MERGED && theirs.has_forked_after())
    note_fork(theirs.forked_after());
  if (is_ready) fork_.settle();
  fork_.hear(peer, entry, state_.committed());
  if (may_copy_from(entry, is_ready)) learn_chosen(theirs.committed());
}

// A copy that is not merged may be that of a deleted run, whose name a later one has taken. It may
// also be a lost disk that has come back, and the third store may have gone on without its records.
bool Replica::may_copy_from(const RunEntry& entry, bool is_ready) const {
  if (entry.standing() != RunEntry::MERGING && entry.standing() != RunEntry::DISPUTED) return true;
  return state_.committed().records() > 0 && !fork_.may_have_replaced(entry.state()) &&
         (!is_ready || !may_lack_records_ || entry.offers_records());
}

// From now on it takes no records from a lost disk that has come back.
void Replica::note_fork(uint64_t after) {
  if (fork_.after()) return;
  fork_.note(after);
  chosen_ = state_.committed();
  rewrite_ = true;
}

void Replica::note_held(uint32_t peer, const RunState& state) {
  held_.at(peer) = is_other_log(state.committed()) ? 0 : state.committed().records();
}

bool Replica::held_more(uint32_t peer, const RunState& state) const {
  return !removal_ && !state.has_removal() && !is_other_log(state.committed()) &&
         held_.at(peer) > records_with_vote(state);
}

// Nothing that a peer holds can add to a removal.
bool Replica::recovered() const {
  if (state_.has_removal()) return true;
  return denial_.empty() && !hides_records() &&
         std::ranges::none_of(must_match_, &std::optional<RunEntry>::has_value) && !must_yield() &&
         fork_.verdict(state_.committed()) == Fork::Verdict::kStands;
}

bool Replica::is_level_with(const RunState& peers) const {
  if (removal_ || peers.has_removal()) return state_.has_removal() && peers.has_removal();
  return recovered() && state_.committed() == peers.committed() &&
         state_.has_forked_after() == peers.has_forked_after() &&
         (may_lack_records_ == peers.may_lack_records() || state_.committed().ended());
}

bool Replica::is_disputed() const {
  return !removal_ && std::ranges::any_of(must_match_, [this](const std::optional<RunEntry>& owed) {
    return owed && is_other_log(owed->state().committed());
  });
}

// To a peer that has merged its log with the cluster's, or to both peers if they agree.
// Each record was on a peer too, so if neither has any, a promise of theirs is to a later job.
bool Replica::must_yield() const {
  if (std::ranges::count(never_had_any_, true) == 2 && peers_promise_ != 0) return true;
  if (had_records_ && identity_ != 0 && peers_agree_on_another_run()) return true;
  if (fork_.verdict(state_.committed()) == Fork::Verdict::kReplaced) return true;
  const Mark* rival = nullptr;
  for (const std::optional<RunEntry>& owed : must_match_) {
    if (!owed || !is_other_log(owed->state().committed())) continue;
    const Mark& mark = owed->state().committed();
    if (owed->standing() == RunEntry::MERGED || (rival && rival->origin() == mark.origin()))
      return true;
    rival = &mark;
  }
  return false;
}

bool Replica::peers_agree_on_another_run() const {
  const uint64_t theirs = std::ranges::max(peers_identity_);
  return theirs != 0 && theirs != identity_ && std::ranges::count(peers_identity_, theirs) == 2;
}

// It then recovers as if its disk had been empty.
void Replica::set_aside() {
  fetcher_.cancel();
  incoming_.reset();
  RunState next;
  next.set_promised(peers_promise_);
  const auto path = std::make_shared<std::string>();
  writing_ = true;
  context_.write(
      [this, next, path, mark = state_.committed()] {
        *path = files_.set_aside(mark);
        files_.save(next, 0, "");
      },
      [this, next, path](bool saved) {
        writing_ = false;
        if (!saved) return note_failed_write();
        spdlog::warn("store {}: its peers have another log of the run {}, so its own is now in {}",
                     context_.options.index, run_, *path);
        state_ = next;
        promise_ = peers_promise_;
        vote_record_ = std::make_shared<std::string>();
        chosen_.Clear();
        had_records_ = false;
        never_had_any_ = {};
        may_lack_records_ = false;
        held_ = {};
        fork_.start(state_);
        identity_ = std::ranges::max(std::exchange(peers_identity_, {}));
        copied_.reset();
        advance();
        owner_.on_written(*this);
      });
}

const Vote* Replica::vote_owed() const {
  for (const std::optional<RunEntry>& owed : must_match_) {
    if (owed && owed->state().committed() == state_.committed() &&
        owed->state().vote().epoch() > state_.vote().epoch()) {
      return &owed->state().vote();
    }
  }
  return nullptr;
}

// During a write it cannot tell, and the store asks again afterwards.
bool Replica::is_behind() const {
  return !writing_ && denial_.empty() && !removal_ &&
         (chosen_.records() > state_.committed().records() || vote_owed() != nullptr);
}

bool Replica::awaits_unread_files() const {
  return std::ranges::any_of(
      must_match_, [](const std::optional<RunEntry>& owed) { return owed && owed->is_unread(); });
}

bool Replica::finds_no_copy() const {
  return !denial_.empty() || awaits_unread_files() ||
         (is_behind() ? finds_no_copy_ : hides_records() && !writing_);
}

std::string Replica::why_no_copy() const {
  if (!denial_.empty())
    return fmt::format("{}; it serves other runs, and needs a restart for this one", denial_);
  if (hides_records() && !is_behind())
    return fmt::format(
        "it cannot read its files of run {}, and no peer has given it that run; restart it once it "
        "can, or move them away",
        run_);
  if (awaits_unread_files())
    return fmt::format("{}a peer that may not open its files of run {}", kAwaitsPeers, run_);
  return fmt::format("{}a sound copy of record {} of run {}", kAwaitsPeers,
                     state_.committed().records(), run_);
}

bool Replica::wants_copy() const {
  return is_behind() && !copying() && !write_after_ && context_.io.now() >= copy_after_;
}

void Replica::start_copy() {
  copy_after_ = context_.io.now() + kCopyRetry;
  fetcher_.keep_to(chosen_);
  const Mark& from = state_.committed();
  finds_no_copy_ = std::exchange(asked_after_, from.records()) == from.records() &&
                   fetcher_.result() != Fetcher::Result::kAccepted;
  // Records that a leader calls chosen may have gone with two disks, and it learns that only from
  // stores that have recovered. So while nobody has them, every other try is for the vote.
  const Vote* owed = vote_owed();
  const bool lacks_records = chosen_.records() > from.records();
  asks_for_vote_ = owed && (!lacks_records || (finds_no_copy_ && !asks_for_vote_));
  if (lacks_records && !asks_for_vote_) {
    Read read = read_request(run_, Read::RECORDS, from.bytes(), chosen_.bytes());
    *read.mutable_chosen() = chosen_;
    fetcher_.fetch(std::move(read), [this, from](std::string& records) {
      const Mark to = extend(from, records);
      if (to == from || are_of_different_logs(to, chosen_)) return false;
      records.resize(to.bytes() - from.bytes());
      copied_ = {from, to, std::make_shared<std::string>(std::move(records))};
      copy_after_ = {};
      return true;
    });
  } else if (asks_for_vote_) {
    fetcher_.fetch(vote_request(run_, *owed), [this, from, vote = *owed](std::string& record) {
      if (extend(from, record) != vote.mark()) return false;
      incoming_ = {vote, std::make_shared<std::string>(std::move(record)), true};
      return true;
    });
  }
  owner_.on_touched(*this);
}

bool Replica::on_data(const net::Address& from, Data& data) {
  if (!fetcher_.on_data(from, data)) return false;
  advance();
  return true;
}

void Replica::rewrite_state() {
  rewrite_ = true;
  advance();
}

bool Replica::needs_tick() const {
  return fetcher_.busy() || write_after_ || (is_behind() && is_wanted());
}

void Replica::on_tick() {
  fetcher_.on_tick();
  advance();
}

void Replica::drop_what_is_overtaken() {
  for (std::optional<RunEntry>& owed : must_match_) {
    if (owed && !owed->is_unread() && covers(state_, owed->state())) owed.reset();
  }
  if (copied_ && (copied_->from != state_.committed() ||
                  (fork_.after() && copied_->to.records() > chosen_.records())))
    copied_.reset();
  if (!incoming_) return;
  const Vote& vote = incoming_->vote;
  const bool outvoted = std::pair(vote.mark().records() - 1, vote.epoch()) <= progress(state_);
  const bool fenced = !incoming_->inherited && vote.epoch() < promise_;
  if (outvoted || fenced) incoming_.reset();
}

bool Replica::can_vote() const {
  return incoming_ && incoming_->whole() &&
         incoming_->vote.mark().records() == state_.committed().records() + 1;
}

void Replica::advance() {
  fork_.advance(state_.committed());
  if (!writing_ && denial_.empty()) start_write();
  owner_.on_touched(*this);
}

void Replica::note_failed_write() {
  write_after_ = context_.io.now() + kDiskRetry;
  copied_.reset();
  owner_.on_touched(*this);
}

void Replica::start_write() {
  awaits_turn_ = took_turn_ = false;
  drop_what_is_overtaken();
  if (write_after_ && context_.io.now() < *write_after_) return;
  write_after_.reset();
  if (removal_ && !rewrite_) return;
  if (!removal_ && must_yield()) return set_aside();
  rewrite_ |= may_lack_records_ != state_.may_lack_records();
  const bool commit = state_.has_vote() && state_.vote().mark() == chosen_;
  if (!commit && !copied_ && !can_vote() && promise_ == state_.promised() && !rewrite_) return;
  // An emptied store owes a promise for each stored run, and no save must queue behind those.
  if (!copied_ && !is_wanted()) {
    took_turn_ = owner_.has_idle_turn();
    awaits_turn_ = !took_turn_;
    if (awaits_turn_) return;
  }

  if (removal_) return write_removal();

  RunState next = state_;
  next.set_promised(promise_);
  next.set_may_lack_records(may_lack_records_);
  net::Bytes records;
  if (commit || copied_) {
    *next.mutable_committed() = commit ? state_.vote().mark() : copied_->to;
    next.clear_vote();
    if (!commit) records = copied_->records;
  } else if (can_vote()) {
    const Mark mark = extend(state_.committed(), *incoming_->record);
    if (mark != incoming_->vote.mark()) return incoming_.reset();
    next.mutable_vote()->set_epoch(incoming_->vote.epoch());
    *next.mutable_vote()->mutable_mark() = mark;
    records = incoming_->record;
    if (may_lack_records_ && !incoming_->inherited) note_fork(state_.committed().records());
  }
  if (fork_.after()) next.set_forked_after(*fork_.after());
  next.set_reserved_for(next.committed().records() == 0 ? identity_ : 0);
  write(next, records);
}

void Replica::write(const RunState& next, const net::Bytes& records) {
  LAGGARD_CHECK(!writing_ && next.promised() >= state_.promised());
  LAGGARD_CHECK(next.committed().records() >= state_.committed().records());
  LAGGARD_CHECK(!next.has_vote() || next.vote().mark().records() == next.committed().records() + 1);
  // A vote that may have been counted is never written over with itself, lest that write be torn.
  // A different record proves that the vote was not chosen, so it can be given up at once.
  size_t kept_bytes = 0;
  if (records && records->starts_with(*vote_record_)) {
    kept_bytes = vote_record_->size();
  } else if (records) {
    state_.clear_vote();
    vote_record_ = std::make_shared<std::string>();
  }
  const uint64_t offset = state_.committed().bytes() + kept_bytes;
  writing_ = true;
  rewrite_ = false;
  RunState on_disk = next;
  on_disk.mutable_held()->Assign(held_.begin(), held_.end());
  context_.write(
      [this, on_disk, records, kept_bytes, offset] {
        files_.save(on_disk, offset, records ? std::string_view(*records).substr(kept_bytes) : "");
      },
      [this, next, records](bool saved) {
        writing_ = false;
        if (!saved) return note_failed_write();
        state_ = next;
        learn_chosen(state_.committed());
        if (!state_.has_vote()) {
          vote_record_ = std::make_shared<std::string>();
        } else if (records) {
          vote_record_ = records;
        }
        advance();
        owner_.on_written(*this);
      });
}

void Replica::describe(Status& status) const {
  *status.mutable_state() = state_;
  status.mutable_state()->set_may_lack_records(may_lack_records_);
  status.set_led(led());
  status.set_promising(!removal_ && promise_ > state_.promised());
  if (!incoming_) return;
  *status.mutable_incoming() = incoming_->vote;
  status.set_received(incoming_->record->size());
}

}  // namespace laggard::store
