// Asks a launch's stores and aggregators how they are, as any reader or command may. One thread.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "format/alerts.h"
#include "launch/protocol/assignment.h"
#include "launch/protocol/end_check.h"
#include "store/directory.h"
#include "tree/wire/plan.h"

namespace laggard::launch {

class Prober {
 public:
  struct Role {
    std::optional<net::Time> silent_since;
    bool ready = false;  // It is a store that has recovered the run.
    bool holds_end = false;
    bool lacks_root = false;
  };

  // It follows `launch` as that changes.
  Prober(net::Io& io, const wire::Launch& launch);

  void on_message(const net::Address& from, net::Service service, std::string_view bytes);
  // Asks the stores, the root and the aggregators that it misses. While the root is silent, it asks
  // a few more each time. Tells the root to end the run if `end_run`.
  // The coordinator gives the alerts that it has `told` the user of.
  void probe(bool end_run, const format::Alerts* told = nullptr);
  // Whether its questions also have the root save all whole steps at once.
  void set_flushing(bool flushes) { flushes_ = flushes; }
  // Its questions say so for the next minute, which outlasts a change of root.
  void tell_of(const tree::wire::Gone& gone) { gone_.try_emplace(gone.host(), gone, io_.now()); }
  // The stores' hosts get a report with each probe, and their silence is counted like a role's.
  void heard_from(const net::Address& address);
  // After a pause of this process, in which it could hear nobody.
  void discount_pause(net::Time pause);

  // Every role that was asked has answered, and the root hears all ranks and saves.
  bool finds_all_well() const;
  // How long the role at `address` has not answered, counted from the first question that it left.
  net::Time silence_of(const net::Address& address) const;
  Role role_at(const net::Address& address) const;
  // Only once two stores hold the end, since until then a reader may miss it.
  bool run_has_ended() const { return stores_with_end_.count() >= 2 && end_.is_own(); }
  bool run_was_ended_by_another() const {
    return is_removed_ || (stores_with_end_.count() >= 2 && end_.is_foreign());
  }
  // Two of them answer, and say that no root leads the run.
  bool stores_lack_a_root() const;
  const store::Directory& stores() const { return stores_; }

  // The root's status. Null if it has left several questions unanswered.
  const tree::wire::Status* root() const;
  // How long this root has missed no rank. A new one misses none at first.
  net::Time heard_all_for() const {
    return root() ? io_.now() - heard_all_since_ : net::Time::zero();
  }
  // How long it has missed some.
  net::Time missed_ranks_for() const {
    return root() && missing_since_ ? io_.now() - *missing_since_ : net::Time::zero();
  }
  net::Time told_to_end_for() const { return io_.now() - told_at_.value_or(io_.now()); }
  bool has_seen_a_record() const { return committed_records_ > 0; }
  // How long no store has committed a record.
  net::Time standstill() const { return io_.now() - committed_at_; }
  // What a store last said is wrong with it. Asked for only while saving is slow.
  const std::string& store_problem() const { return store_problem_; }

 private:
  void await(const net::Address& address);
  void probe_store(const net::Address& address);
  void take_status(const net::Address& from, const store::Status& status);

  net::Io& io_;
  const wire::Launch& launch_;
  const uint64_t serial_;    // Tells the stores' answers about this run from those about another.
  store::Directory stores_;  // As they themselves tell it.
  tree::Plan plan_;
  EndCheck end_;
  std::map<net::Address, Role> roles_;

  std::optional<tree::wire::Status> root_;
  std::optional<net::Time> root_silent_since_;
  uint32_t searched_ = 0;  // Aggregators asked in turn, since the root last answered.
  uint64_t root_epoch_ = 0;
  net::Time heard_all_since_{};
  std::optional<net::Time> missing_since_;
  std::optional<net::Time> told_at_;
  std::set<net::Address> awaited_;  // Of those last asked.
  uint64_t committed_records_ = 0;
  net::Time committed_at_;
  std::bitset<kStores> stores_with_end_;
  std::string store_problem_;
  bool is_removed_ = false;
  bool flushes_ = false;
  std::map<std::string, std::pair<tree::wire::Gone, net::Time>> gone_;  // By host, and since when.
};

}  // namespace laggard::launch
