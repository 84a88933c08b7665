// The root's view of which aggregators cannot keep pace, though they answer. One thread.
//
// Being behind says nothing of whose fault it is, and to move a tile on a guess would only add to
// the load. So a root that is behind has every aggregator measure its link. One is *slow* if its
// link is short of what its rows need, while another host's is enough and clearly faster. It then
// counts as failed, until its link has twice been found ample. No link is measured in a run that
// keeps pace, unless an aggregator is waiting to come back.
#pragma once

#include <optional>
#include <vector>

#include "net/cluster.h"
#include "tree/root/standing.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

class SlowLinks {
 public:
  // Those that the root before found slow stay so. `self` has won nevertheless, and is tried anew.
  SlowLinks(net::Io& io, const net::Cluster& cluster, uint32_t self, const wire::Plan& inherited);

  // Call it with each tick. `at` is null once the run saves no more steps.
  void review(const Standing* at, const Plan& plan);
  // For heartbeats.
  std::optional<wire::LinkQuestion> question() const;
  void take(const wire::HeartbeatReply& reply);

  bool is_slow(uint32_t aggregator) const { return links_.at(aggregator).is_slow; }
  std::vector<uint32_t> slow() const;
  // Whether a link or a host has lately held up rows for seconds.
  bool has_had_late_rows() const;
  // Says who is to blame for the next step. While the run is behind, that takes in the aggregators
  // whose links are short of their rows, even if none is better.
  void describe(const Standing& at, const Plan& plan, wire::Status& status) const;

 private:
  struct Link {
    std::optional<uint64_t> rate;         // Bytes a second, in answer to the latest question.
    bool is_short = false;                // By its latest answer to any.
    std::optional<net::Time> late_since;  // Its replies have been old ones.
    // Another's was twice as fast, at the latest question and at the one before.
    bool is_outdone = false;
    bool was_outdone = false;
    int ample_answers = 0;  // In a row.
    bool is_slow = false;
    int times_slow = 0;
    net::Time returns_after = net::kAtOnce;
  };

  bool is_owed(const Standing& at, const Plan& plan) const;
  bool lacks_news(const Standing& at, const Plan& plan) const;
  std::optional<uint64_t> rate_in(const wire::HeartbeatReply& reply);
  void note_load(const wire::Progress& progress);
  void ask(const Plan& plan);
  bool are_neighbours(uint32_t one, uint32_t other) const;
  bool may_return(const Link& link) const { return io_.now() >= link.returns_after; }
  std::optional<uint32_t> better_than(uint32_t aggregator, uint64_t factor) const;
  void judge(uint32_t aggregator);
  void find_slow(uint32_t aggregator);
  void bring_back(uint32_t aggregator);

  net::Io& io_;
  const net::Cluster& cluster_;
  std::vector<Link> links_;

  net::Time had_rows_at_ = io_.now();
  net::Time rows_late_at_ = net::kAtOnce;
  uint64_t row_bytes_ = 0;
  double steps_a_second_ = 0;
  uint64_t counted_steps_ = 0;  // As many were recorded at the following time.
  net::Time counted_at_{};
  std::optional<net::Time> owed_since_;
  bool is_behind_ = false;

  wire::LinkQuestion question_;
  uint64_t needed_rate_ = 0;
  net::Time asked_at_ = net::kAtOnce;
  net::Time pause_{};  // From that question to the next.
};

}  // namespace laggard::tree
