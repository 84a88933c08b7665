// Each record is one round of Paxos, and the next is proposed only once this one is committed on
// two stores. So a store holds at most one vote, and a new leader has at most one record to finish.
#include "store/proposer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "model/check.h"
#include "model/error.h"
#include "store/fetcher.h"
#include "store/quorum.h"

namespace laggard::store {
namespace {

using std::chrono::milliseconds;

// A tick asks each store again after so long, or later if that store is slow to answer.
constexpr net::Time kRetry = milliseconds(100);
// The same for the third store, if two have all the records. A little over the tree's heartbeat, so
// that they share a wake-up.
constexpr net::Time kSlowRetry = milliseconds(600);
// For so long, a record's later pieces go only to the two stores that took the first soonest, so
// that those have the leader's whole link. The third can copy it from them.
constexpr net::Time kHeadStart = kRetry;
// Stores that are only just starting are asked on every tick for this long.
constexpr net::Time kEagerness = milliseconds(500);
// A candidate leaves a rival this long to win, and up to as long again. That doubles with each
// round that nobody has won, so that it comes to outlast a round on any disks and links.
constexpr net::Time kFirstBackoff = milliseconds(100);
constexpr int kMostDoublings = 5;
// To start again would only make a slow disk sync another promise.
constexpr net::Time kLongestSync = std::chrono::seconds(30);
// With a store whose writes fail. One that may only be slow gets the time for both its syncs.
constexpr net::Time kStuck = std::chrono::seconds(8);
// A store answers each part of a piece, so on a thin link both ends still hear from each other.
constexpr uint64_t kPartBytes = 64 << 10;

// In the order in which a term passes through them.
enum class Phase {
  kIdle,
  kPolling,       // Do two stores hear us, and lack a leader? Changes nothing on their disks.
  kPreparing,     // Fencing earlier leaders.
  kFetchingVote,  // Reading the record that an earlier leader may have had chosen.
  kSettling,      // Committing that record, or else the furthest commit mark, on two stores.
  kReadingEnds,   // Reading the first and last heads.
  kLeading,
};

struct Proposal {
  std::string record;
  Mark mark;
  net::Time third_copy_at = net::kAtOnce;
  std::array<uint64_t, kStores> sent_bytes{};
};

// What was last sent to one store.
struct Link {
  net::Time asked_at{};
  net::Time heard_at{};
  net::Time contested_at = net::kAtOnce;  // When it was last seen to be making a promise.
  net::Time led_at = net::kAtOnce;        // When it was last seen to have a leader.
  // Until these Asks or later ones are answered, no other piece goes out, and the store may not
  // know who leads.
  uint64_t piece_serial = 0;
  uint64_t lease_serial = 0;
  // The furthest that it has come in this append: records committed, and voted for, and bytes
  // taken.
  std::array<uint64_t, 3> furthest{};
};

}  // namespace

struct Proposer::State {
  State(net::Io& io, std::vector<net::Address> stores, std::string name)
      : io(io),
        run(std::move(name)),
        directory(std::move(stores)),
        quorum(io, directory, run),
        fetcher(io, directory) {}

  void enter(Phase next) {
    phase = next;
    phase_since = io.now();
  }

  uint64_t ask(uint32_t store, Ask::Intent intent, std::optional<Piece> piece = std::nullopt) {
    Ask ask;
    ask.set_intent(intent);
    ask.set_epoch(epoch);
    *ask.mutable_chosen() = chosen;
    if (piece) *ask.mutable_piece() = std::move(*piece);
    const uint64_t serial = quorum.ask(store, std::move(ask));
    if (piece) links[store].piece_serial = serial;
    links[store].asked_at = io.now();
    return serial;
  }

  // Whether a leader has nothing to tell that store, and so takes its silence for no failure.
  bool is_content(uint32_t store) const {
    const std::optional<Status>& status = quorum.status(store);
    return phase == Phase::kLeading && !appending && status && status->led() &&
           status->state().promised() == epoch && status->state().committed() == chosen &&
           status->serial() >= links[store].lease_serial &&
           directory.has_members(status->members());
  }

  // Before anything that may end a store's contentment, since its silence counts only from then.
  void excuse_silence() {
    for (uint32_t store = 0; store < kStores; ++store) {
      if (is_content(store)) links[store].heard_at = io.now();
    }
  }

  void await_word(uint32_t store, Ask::Intent intent) {
    excuse_silence();
    links[store].lease_serial = ask(store, intent);
  }

  // A leader that hears nothing from a store must not keep its lease there by asking again.
  Ask::Intent intent(uint32_t store) const {
    if (phase == Phase::kPolling) return Ask::CANVASS;
    if (phase == Phase::kPreparing) return Ask::PREPARE;
    const std::optional<Status>& status = quorum.status(store);
    const bool only_listens = phase == Phase::kLeading && !appending && status &&
                              status->serial() < links[store].lease_serial;
    return only_listens ? Ask::LOOK : Ask::LEAD;
  }

  void ask_all(Ask::Intent intent) {
    for (uint32_t store = 0; store < kStores; ++store) ask(store, intent);
  }

  void stop() {
    if (phase > Phase::kPreparing) ask_all(Ask::RESIGN);
    enter(Phase::kIdle);
    fetcher.cancel();
    proposal.reset();
    appending = false;
  }

  void poll() {
    quorum.forget();
    enter(Phase::kPolling);
    ask_all(Ask::CANVASS);
  }

  // A leader leaves it to its owner whether to try again. A candidate tries after a random pause.
  void lose() {
    const bool was_leading = phase == Phase::kLeading;
    if (proposal && proposal->record.size() > kPartBytes)
      lost_records = std::min(lost_records + 1, kMostDoublings / 2);
    stop();
    if (was_leading) return;
    count_round();
    for (Link& link : links) link.contested_at = io.now();
    poll();
  }

  void count_round() {
    const net::Time least = kFirstBackoff * (1 << failed_rounds);
    backoff = least + net::Time(io.random() % least.count());
    failed_rounds = std::min(failed_rounds + 1, kMostDoublings);
  }

  // To outbid a rival that is still collecting its promises would only start its wait anew.
  void note_status(const Status& status, std::optional<uint64_t> promised_before) {
    Link& link = links[status.index()];
    link.heard_at = io.now();
    const std::array<uint64_t, 3> place{status.state().committed().records(),
                                        records_with_vote(status.state()), status.received()};
    if (place > link.furthest) {
      link.furthest = place;
      moved_at = io.now();
    }
    const uint64_t promised = status.state().promised();
    const bool has_risen = promised > promised_before.value_or(promised);
    if (phase != Phase::kPolling || !(has_risen || status.promising())) return;
    link.contested_at = io.now();
    if (has_risen && promised >= number_after(rivals_epoch, 0)) {
      rivals_epoch = promised;
      count_round();
    }
  }

  void take_status(const Status& status) {
    std::optional<uint64_t> promised_before;
    if (status.index() < kStores && quorum.status(status.index()))
      promised_before = quorum.status(status.index())->state().promised();
    if (quorum.on_status(status)) note_status(status, promised_before);
  }

  bool is_vacant(const Status& status) const {
    const Link& link = links[status.index()];
    return !status.led() && !status.promising() && io.now() - link.heard_at < 2 * kRetry &&
           link.contested_at <= io.now() - backoff && link.led_at <= io.now() - head_start;
  }

  // A campaign bears more silence with each round that has failed, and a leader with each term
  // that it has lost over a large record.
  net::Time patience_now() const {
    return phase == Phase::kLeading ? patience * (1 << lost_records)
                                    : std::max(patience, kLease * (1 << failed_rounds) / 4);
  }

  void prepare() {
    for (uint32_t store = 0; store < kStores; ++store) {
      const auto& status = quorum.status(store);
      if (status) epoch = std::max(epoch, status->state().promised());
    }
    epoch = number_after(epoch, io.random());
    enter(Phase::kPreparing);
    ask_all(Ask::PREPARE);
  }

  void take_over(const Quorum::Pair& promises) {
    chosen = furthest_commit(promises);
    fetcher.keep_to(chosen);
    const Status* voter = nullptr;
    for (const Status* status : promises) {
      if (status->state().vote().mark().records() != chosen.records() + 1) continue;
      if (!voter || status->state().vote().epoch() > voter->state().vote().epoch()) voter = status;
    }
    fetcher.prefer(promises[promises[0]->state().committed() == chosen ? 0 : 1]->index());
    first.reset();
    last.reset();
    enter(voter ? Phase::kFetchingVote : Phase::kSettling);
    ask_all(Ask::LEAD);
    if (!voter) return;
    const Vote& vote = voter->state().vote();
    fetcher.prefer(voter->index());
    fetcher.fetch(vote_request(run, vote), [this, mark = vote.mark()](std::string& record) {
      if (extend(chosen, record) != mark) return false;
      proposal = {std::move(record), mark};
      return true;
    });
  }

  void fetch_head(uint64_t offset, std::optional<format::RecordHead>& head) {
    fetcher.fetch_head(run, offset, [&head](format::RecordHead found) { head = std::move(found); });
  }

  // Sends a store the next piece of the proposal, if it has room for it and none is on its way.
  void feed(uint32_t store) {
    const std::optional<Status>& status = quorum.status(store);
    if (!proposal || !status || status->serial() < links[store].piece_serial) return;
    const RunState& state = status->state();
    if (state.committed() != chosen && state.vote().mark() != chosen) return;
    if (has_voted(*status)) return;
    const bool begun =
        status->incoming().epoch() == epoch && status->incoming().mark() == proposal->mark;
    const uint64_t offset = begun ? status->received() : 0;
    if (offset >= proposal->record.size()) return;
    const auto is_ahead = [offset](uint64_t sent) { return sent > offset; };
    proposal->sent_bytes[store] = offset;
    const bool is_third = offset > 0 && std::ranges::count_if(proposal->sent_bytes, is_ahead) == 2;
    if (is_third && io.now() < proposal->third_copy_at) return;
    proposal->sent_bytes[store] += status->piece_bytes();
    const std::string_view data =
        std::string_view(proposal->record).substr(offset, status->piece_bytes());
    for (uint64_t sent = 0; sent < data.size(); sent += kPartBytes) {
      Piece part;
      *part.mutable_mark() = proposal->mark;
      part.set_offset(offset + sent);
      part.set_data(std::string(data.substr(sent, kPartBytes)));
      ask(store, Ask::LEAD, std::move(part));
    }
  }

  bool has_voted(const Status& status) const {
    const RunState& state = status.state();
    return state.promised() == epoch && state.vote().epoch() == epoch &&
           state.vote().mark() == proposal->mark;
  }

  // Moves the proposal on, and returns whether all that was proposed is committed on two stores.
  bool replicate() {
    if (proposal) {
      const auto voted = [this](const Status& status) { return has_voted(status); };
      const auto committed = [this](const Status& status) {
        return status.state().committed() == proposal->mark;
      };
      for (uint32_t store = 0; store < kStores; ++store) feed(store);
      if (!quorum.two(voted) && !quorum.any(committed)) return false;
      LAGGARD_CHECK(proposal->mark.records() == chosen.records() + 1);
      chosen = proposal->mark;
      proposal.reset();
      ask_all(Ask::LEAD);
    }
    const auto holds = [this](const Status& status) {
      return status.state().committed() == chosen;
    };
    return quorum.two(holds).has_value();
  }

  bool is_fenced_at(const Status& status) const { return status.state().promised() > epoch; }

  // A candidate gives way to any higher one. The winner does not to a loser whose request reached
  // the third store before its own.
  bool fenced() const {
    const auto is_fenced = std::bind_front(&State::is_fenced_at, this);
    if (!quorum.any(is_fenced)) return false;
    const auto follows = [&](const Status& status) {
      return status.state().promised() == epoch && (status.led() || phase < Phase::kLeading);
    };
    return phase == Phase::kPreparing || !quorum.two(follows);
  }

  // Two stores have lost their disks. A new term finds out what is left.
  bool log_is_cut() const {
    const auto lacks = [this](const Status& status) {
      return records_with_vote(status.state()) < chosen.records();
    };
    return phase == Phase::kLeading && quorum.two(lacks) && !quorum.any(std::not_fn(lacks));
  }

  // Or one of those disks has come back, and its records with it.
  bool log_has_grown() const {
    return phase == Phase::kLeading && quorum.any([this](const Status& status) {
      const Mark& committed = status.state().committed();
      return status.state().may_lack_records() && committed.records() > chosen.records() &&
             !(proposal && committed == proposal->mark);
    });
  }

  bool out_of_touch() const {
    const auto heard = [this](const Status& status) {
      const net::Time at = std::max(links[status.index()].heard_at,
                                    io.sending_at(directory.address(status.index())));
      return io.now() - at < patience_now() && !is_fenced_at(status);
    };
    return io.now() - phase_since >= patience_now() && !quorum.two(heard);
  }

  void read_ends() {
    if (fetcher.busy()) return;
    if (chosen.records() > 0 && !first) return fetch_head(0, first);
    if (chosen.records() > 0 && !last)
      return fetch_head(chosen.bytes() - chosen.last_bytes(), last);
    // Until two stores know who leads, a rival's request that is on its way could still fence it.
    const auto knows = [this](const Status& status) {
      return status.led() && status.state().promised() == epoch;
    };
    if (!quorum.two(knows)) return;
    enter(Phase::kLeading);
    forget_rounds();
  }

  void forget_rounds() {
    failed_rounds = 0;
    backoff = kFirstBackoff;
    for (Link& link : links) link.contested_at = net::kAtOnce;
  }

  void step() {
    switch (phase) {
      case Phase::kIdle:
        return;
      case Phase::kPolling:
        if (!quorum.removal() && quorum.two(std::bind_front(&State::is_vacant, this))) prepare();
        return;
      case Phase::kPreparing: {
        const auto promised = [this](const Status& status) {
          return status.state().promised() == epoch && !status.promising();
        };
        if (const auto promises = quorum.two(promised)) return take_over(*promises);
        const net::Time longest = quorum.any(&Status::promising) ? kLongestSync : 4 * kLease;
        if (quorum.two(&Status::led) ||
            io.now() - phase_since >= std::max(longest, 4 * patience_now()))
          lose();
        return;
      }
      case Phase::kFetchingVote:
        if (proposal) return enter(Phase::kSettling);
        if (!fetcher.busy()) lose();
        return;
      case Phase::kSettling:
        if (replicate()) enter(Phase::kReadingEnds);
        return;
      case Phase::kReadingEnds:
        return read_ends();
      case Phase::kLeading:
        if (appending && replicate()) {
          appending = false;
          lost_records = 0;
          last = std::move(appended);
          if (!first) first = last;
        }
        return;
    }
  }

  void advance() {
    if (phase > Phase::kPolling && (fenced() || log_is_cut() || log_has_grown())) lose();
    for (Phase before = Phase::kIdle; before < phase;) {
      before = phase;
      step();
    }
  }

  net::Io& io;
  std::string run;
  Directory directory;
  Quorum quorum;
  Fetcher fetcher;
  std::array<Link, kStores> links;

  net::Time patience = kLease;
  Phase phase = Phase::kIdle;
  net::Time phase_since{};
  net::Time challenged_at = net::kAtOnce;
  net::Time moved_at{};  // When the append began, or a store last got further with it.
  int lost_records = 0;
  int failed_rounds = 0;  // Its own and its rivals', in this campaign.
  net::Time backoff = kFirstBackoff;
  net::Time head_start{};
  uint64_t rivals_epoch = 0;  // Of the last of theirs.
  uint64_t epoch = 0;
  Mark chosen;
  std::optional<Proposal> proposal;
  bool appending = false;
  format::RecordHead appended;
  std::optional<format::RecordHead> first;
  std::optional<format::RecordHead> last;
};

Proposer::Proposer(net::Io& io, std::vector<net::Address> stores, std::string run)
    : state_(std::make_unique<State>(io, std::move(stores), std::move(run))) {}

Proposer::~Proposer() = default;

void Proposer::on_message(const net::Address& from, net::Service, std::string_view bytes) {
  State& state = *state_;
  std::optional<Message> parsed = parse(bytes);
  if (!parsed) return;
  if (parsed->status().led() && parsed->status().index() < kStores)
    state.links[parsed->status().index()].led_at = state.io.now();
  if (state.phase == Phase::kIdle) return;
  state.excuse_silence();
  if (parsed->has_data()) state.fetcher.on_data(from, *parsed->mutable_data());
  if (parsed->has_status()) state.take_status(parsed->status());
  if (parsed->has_doubt() && state.phase > Phase::kPreparing) {
    if (parsed->doubt().for_candidate()) state.challenged_at = state.io.now();
    if (const auto store = state.directory.store_at(from)) state.await_word(*store, Ask::LEAD);
  }
  state.advance();
}

void Proposer::on_link_lost(const net::Address& peer) {
  const std::optional<uint32_t> store = state_->directory.store_at(peer);
  if (store && state_->is_content(*store)) state_->await_word(*store, Ask::LEAD);
}

void Proposer::on_tick() {
  State& state = *state_;
  state.excuse_silence();
  state.fetcher.on_tick();
  if (state.phase > Phase::kPolling && state.out_of_touch()) state.lose();
  state.advance();
  if (state.phase == Phase::kIdle) return;
  const net::Time now = state.io.now();
  const bool eager = state.phase == Phase::kPolling && now - state.phase_since < kEagerness;
  for (uint32_t store = 0; store < kStores; ++store) {
    if (state.is_content(store)) continue;
    if (state.quorum.is_due(store, eager && !state.quorum.status(store) ? net::Time() : kRetry))
      state.ask(store, state.intent(store));
  }
}

net::Time Proposer::idle_until() const {
  const State& state = *state_;
  if (state.phase == Phase::kIdle) return net::kNoDeadline;
  if (state.phase != Phase::kLeading) return net::kAtOnce;
  uint32_t awaited = 0;
  net::Time asked_at = net::kNoDeadline, due_at = net::kNoDeadline;
  for (uint32_t store = 0; store < kStores; ++store) {
    if (state.is_content(store)) continue;
    ++awaited;
    asked_at = std::min(asked_at, state.links[store].asked_at);
    due_at = std::min(due_at, state.links[store].asked_at + state.quorum.pause_for(store, kRetry));
  }
  return awaited == 1 ? std::max(asked_at + kSlowRetry, due_at) : due_at;
}

net::Time Proposer::heard_at() const {
  std::array links = state_->links;
  std::ranges::sort(links, std::greater{}, &Link::heard_at);
  return links[1].heard_at;
}

net::Time Proposer::challenged_at() const { return state_->challenged_at; }

bool Proposer::waits_for_rival() const {
  return state_->phase == Phase::kPolling && state_->quorum.any([this](const Status& status) {
    return status.led() && status.state().promised() != state_->epoch;
  });
}

void Proposer::expect_stores_at(const std::vector<net::Address>& stores) {
  state_->excuse_silence();
  for (uint32_t store = 0; store < kStores; ++store)
    state_->directory.reconfigure(store, stores.at(store));
}

const Directory& Proposer::stores() const { return state_->directory; }

void Proposer::set_patience(net::Time patience) { state_->patience = patience; }

void Proposer::discount_pause(net::Time pause) {
  // A candidate needs recent word that the stores have no leader.
  if (state_->phase <= Phase::kPolling) return;
  for (Link& link : state_->links) link.heard_at += pause;
  state_->phase_since += pause;
  state_->moved_at += pause;
}

void Proposer::campaign(net::Time head_start) {
  state_->head_start = head_start;
  if (state_->phase == Phase::kIdle) state_->poll();
}

void Proposer::campaign_last(net::Time head_start) {
  for (Link& link : state_->links) link.led_at = state_->io.now();
  campaign(head_start);
}

void Proposer::canvass() {
  State& state = *state_;
  if (state.phase == Phase::kIdle && state.io.now() - state.links[0].asked_at >= kRetry)
    state.ask_all(Ask::CANVASS);
}

void Proposer::check_stores() {
  for (uint32_t store = 0; store < kStores; ++store) {
    if (state_->is_content(store)) state_->await_word(store, Ask::LOOK);
  }
}

void Proposer::resign() {
  state_->stop();
  state_->forget_rounds();
}

Proposer::Role Proposer::role() const {
  if (state_->phase == Phase::kIdle) return Role::kIdle;
  return state_->phase == Phase::kLeading ? Role::kLeading : Role::kCampaigning;
}

bool Proposer::run_is_removed() const { return state_->quorum.removal().has_value(); }

uint64_t Proposer::epoch() const { return state_->epoch; }

const std::optional<format::RecordHead>& Proposer::first_saved() const { return state_->first; }

const std::optional<format::RecordHead>& Proposer::last_saved() const { return state_->last; }

void Proposer::append(std::string_view manifest, std::string body, bool last) {
  State& state = *state_;
  if (state.phase != Phase::kLeading || state.appending || state.chosen.ended()) {
    throw Error("run {} cannot take a record now", state.run);
  }
  if (sizeof(format::RecordHeader) + manifest.size() + body.size() > kMaxRecordBytes) {
    throw Error("a record of run {} is over the limit of {} bytes", state.run, kMaxRecordBytes);
  }
  std::optional<format::RecordHeader> previous;
  if (state.last) previous = state.last->header;
  std::string record =
      std::move(body.insert(0, format::make_record_head(previous, manifest, body, last)));
  state.appended = {format::read_header(record).value(), std::string(manifest)};
  state.proposal = {std::move(record), mark_after(state.chosen, state.appended.header),
                    state.io.now() + kHeadStart};
  state.excuse_silence();
  state.appending = true;
  state.moved_at = state.io.now();
  for (Link& link : state.links) link.furthest = {};
  for (uint32_t store = 0; store < kStores; ++store) state.feed(store);
}

bool Proposer::is_stuck() const {
  const net::Time allowed = state_->quorum.any(&Status::cannot_write) ? kStuck : 2 * kLongestSync;
  const net::Time since = state_->io.now() - std::max(allowed, 2 * state_->patience);
  return state_->appending && state_->moved_at <= since &&
         std::ranges::any_of(state_->links,
                             [&](const Link& link) { return link.heard_at <= since; });
}

bool Proposer::appending() const { return state_->appending; }

}  // namespace laggard::store
