// One run on one store: a Paxos acceptor that also keeps its log level with its peers'.
// Messages only note what is wanted. advance() turns that into one disk write at a time, and
// state() changes once the write is synced, so all that a store ever reports is on its disk.
// For the store's own thread.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "store/context.h"
#include "store/fetcher.h"
#include "store/fork.h"
#include "store/run_files.h"

namespace laggard::store {

class Replica {
 public:
  class Owner {
   public:
    // Any answer that the replica gives may now be another.
    virtual void on_touched(Replica& replica) = 0;
    // Its state() has changed, or it may have recovered.
    virtual void on_written(Replica& replica) = 0;
    // Whether a write that no client waits for may begin.
    virtual bool has_idle_turn() const = 0;

   protected:
    ~Owner() = default;
  };

  Replica(Context& context, std::string run, Owner& owner);

  const std::string& name() const { return run_; }

  // Reads the run's files. Throws Error if it cannot.
  void load();
  // In place of that, if it may not open them. It then never recovers, and never touches them.
  void leave_unread(std::string denial);
  const std::string& denial() const { return denial_; }

  // A client has asked about the run, so for a while its writes and copies go first.
  void note_client() { wanted_until_ = context_.io.now() + kLease; }
  bool is_wanted() const { return led() || context_.io.now() < wanted_until_; }
  // Only once the run is recovered.
  void on_ask(const net::Address& from, Ask& ask);
  // Ends its lease, if it is the leader.
  void on_gone(const net::Address& peer);
  // Ends the lease of a leader that has been silent, unless it answers.
  void doubt_leader(bool for_candidate = false);
  void learn_chosen(const Mark& mark);
  bool on_data(const net::Address& from, Data& data);
  bool needs_tick() const;
  void on_tick();
  void advance();
  // It has a write that no client waits for, and advance() found no turn for it.
  bool awaits_turn() const { return awaits_turn_; }
  bool writes_in_its_turn() const { return writing_ && took_turn_; }

  // Recovery: the run must get at least as far as each peer was when it confirmed this incarnation.
  void owe(uint32_t peer, const RunEntry& entry);
  // What a peer says later is as good as what it said first, and may be easier to reach.
  void renegotiate(uint32_t peer, const RunEntry& entry);
  void inherit_reservation();
  void stop_awaiting(uint32_t peer);
  bool recovered() const;
  // Neither it nor the peer that has that state can learn anything from the other.
  bool is_level_with(const RunState& peers) const;
  // A peer has another log of this name. One of the two is set aside before either is served.
  bool is_disputed() const;
  bool is_other_log(const Mark& mark) const {
    return are_of_different_logs(mark, state_.committed());
  }

  // Copying from peers. The store decides when, so that only a few runs copy at once.
  bool is_behind() const;
  bool wants_copy() const;
  void start_copy();
  bool copying() const { return fetcher_.busy() || copied_.has_value(); }

  // From now on it takes nothing for the run. Call advance() afterwards.
  void remove(const Removal& removal);
  // Its state() says so once that is synced.
  bool is_being_removed() const { return removal_.has_value(); }

  // As in RunState.
  void note_lost_records();
  bool may_lack_records() const { return may_lack_records_; }
  bool owes_mark_of_loss() const { return may_lack_records_ && !state_.may_lack_records(); }
  // Takes what a peer says of a loss, of a fork and of its commit mark. `is_ready` is as in Status.
  void learn_from(uint32_t peer, const RunEntry& entry, bool is_ready);
  // What a peer holds, so that it shows if that one starts again with less.
  void note_held(uint32_t peer, const RunState& state);
  bool held_more(uint32_t peer, const RunState& state) const;

  // As in RunEntry.
  uint64_t loaded_identity() const { return had_records_ ? identity_ : 0; }
  void rewrite_state();
  void describe(Status& status) const;
  void describe_fork(RunEntry& entry) const { fork_.describe(state_.committed(), entry); }
  // Its last attempt to copy what it lacks came to nothing, or files that it needs are unread.
  bool finds_no_copy() const;
  std::string why_no_copy() const;
  bool writing() const { return writing_; }
  bool has_leader() const { return !leader_.empty(); }  // Whose lease may have ended.
  bool led() const { return !leader_.empty() && context_.io.now() < led_until_; }
  bool doubted() const { return led() && led_until_ != net::kNoDeadline; }
  const RunState& state() const { return state_; }
  const std::string& vote_record() const { return *vote_record_; }
  const RunFiles& files() const { return files_; }

 private:
  // A record on its way to becoming the vote. It is not changed once it is whole.
  struct Incoming {
    Vote vote;
    std::shared_ptr<std::string> record;
    bool inherited = false;  // From a peer during recovery, so its epoch may be below the promise.
    bool whole() const { return record->size() == vote.mark().last_bytes(); }
  };
  // Committed records from a peer.
  struct Copied {
    Mark from;
    Mark to;
    net::Bytes records;
  };

  void follow(const Mark& chosen);
  void receive(uint64_t epoch, Piece& piece);
  bool awaits_unread_files() const;
  // Until a peer has given it a record, it cannot say that the run has none.
  bool hides_records() const { return was_unread_ && state_.committed().records() == 0; }
  bool may_copy_from(const RunEntry& entry, bool is_ready) const;
  void note_fork(uint64_t after);
  bool must_yield() const;
  bool peers_agree_on_another_run() const;
  void set_aside();
  void drop_what_is_overtaken();
  bool can_vote() const;
  const Vote* vote_owed() const;
  void start_write();
  void write_removal();
  void note_failed_write();
  void write(const RunState& next, const net::Bytes& records);

  Context& context_;
  const std::string run_;
  Owner& owner_;
  RunFiles files_;
  Fetcher fetcher_;
  Fork fork_;

  std::string denial_;
  bool was_unread_ = false;  // As in LoadedRun.
  RunState state_;
  net::Bytes vote_record_ = std::make_shared<std::string>();
  bool writing_ = false;
  bool awaits_turn_ = false;
  bool took_turn_ = false;
  net::Time wanted_until_{};
  std::optional<net::Time> write_after_;  // Since its last write has failed.
  net::Time copy_after_{};
  std::optional<uint64_t> asked_after_;  // So many records, when it last began to copy.
  bool finds_no_copy_ = false;
  bool asks_for_vote_ = false;  // In that attempt.

  uint64_t promise_ = 0;
  Mark chosen_;
  std::optional<Incoming> incoming_;
  std::optional<Copied> copied_;
  std::optional<Removal> removal_;
  bool rewrite_ = false;
  bool may_lack_records_ = false;
  std::array<std::optional<RunEntry>, kStores> must_match_;
  uint64_t peers_promise_ = 0;
  std::array<uint64_t, kStores> held_{};
  uint64_t identity_ = 0;
  std::array<uint64_t, kStores> peers_identity_{};
  uint64_t peers_reservation_ = 0;  // That of the highest promise.
  bool a_peer_has_records_ = false;
  bool had_records_ = false;                   // When it was loaded.
  std::array<bool, kStores> never_had_any_{};  // Those peers had merged it, and held nothing.

  net::Address leader_;
  net::Time leader_heard_at_{};
  net::Time led_until_{};
  net::Time doubt_after_{};
};

}  // namespace laggard::store
