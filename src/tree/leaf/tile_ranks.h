// The lives of a tile's ranks, as its leaf hears of them from their agents and from the log's roll:
// which ring holds each rank, and whether it has ended. It keeps no rows. One thread.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "tree/leaf/heard_process.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

// The sum of the incarnations that the roll does not list. Those of neighbouring tiles add up.
uint64_t launch_of(std::span<const HeardProcess> processes);

class TileRanks {
 public:
  TileRanks(RankRange ranks, const Plan& plan, const Schedule& schedule);

  // Takes all that a message says besides its rows. Returns each batch's process, which is null if
  // the rank is not this tile's or belongs to another ring. Empty if a table of regions is lacking.
  std::optional<std::vector<HeardProcess*>> hear(const wire::Rows& rows, net::Time now);
  // Replaces the last roll, so that a log which has lost records may list fewer.
  void take_roll(const format::Roll& roll);
  // From now on, rings that were opened at other times have no rank here.
  void admit_only(const wire::Opening& opening) { opening_ = opening; }
  void release(uint64_t step);
  // The same lives under the longer ticks of `next`, with no rows yet. See longer_ticks.cc.
  TileRanks with_longer_ticks(const Plan& plan, const Schedule& next) const;
  // To go on without a host takes its name and last word, and those outlast a schedule.
  void recall_last_words(std::span<const HeardProcess> before);
  void note_sealed(uint32_t place);
  void note_row(uint32_t place) { ++processes_[place].next_step; }
  // The places whose rows are void since the last call: their rank has gone to another ring, or is
  // listed as gone.
  std::vector<uint32_t> take_voided() { return std::exchange(voided_, {}); }

  // If it `awaits_tails`, a rank whose tail only its agent or its segment has counts as unheard.
  wire::Progress progress(net::Time now, bool awaits_tails = false) const;
  RankRange ranks() const { return ranks_; }
  const Schedule& schedule() const { return schedule_; }
  uint64_t released() const { return released_; }
  uint64_t roll_digest() const { return roll_digest_; }
  bool may_drop() const { return may_drop_; }
  std::span<const HeardProcess> processes() const { return processes_; }

 private:
  struct AgentNews {
    wire::Pace pace;
    wire::OwnTime own_time;
    net::Time heard_at;
    uint64_t end_step = 0;  // Once the steps below are settled, its last word says nothing more.
    std::vector<uint32_t> may_keep_steps{};  // Its ranks, if the pace says that one of them does.
  };

  HeardProcess* claim(const wire::Rows::Batch& batch,
                      const std::shared_ptr<const std::string>& host);
  bool is_stranger(int64_t opened_unix_ns) const;
  void forget(uint32_t place);
  void hear_copy(const wire::Rows& rows, const wire::Rows::Batch& batch, HeardProcess& process);
  void hear_life(const wire::Rows::Batch& batch, HeardProcess& process) const;
  // The end of the ticks that begin before that time. Zero if the schedule has none.
  uint64_t ticks_through(int64_t ns) const;
  void hear_agent(const wire::Rows& rows, net::Time now);
  void list(uint32_t place, HeardProcess::Listed listed, const format::Roll::Ahead& end);
  std::shared_ptr<const RegionTable> table_for(const std::string& bytes);

  RankRange ranks_;
  Schedule schedule_;
  uint64_t released_;
  std::vector<HeardProcess> processes_;
  std::vector<uint32_t> voided_;
  std::map<std::string, std::shared_ptr<const RegionTable>> tables_;
  std::map<uint32_t, AgentNews> agents_;  // By each one's first rank here.
  std::optional<wire::Opening> opening_;
  int64_t first_ring_;
  uint64_t roll_digest_ = 0;
  bool may_drop_ = false;
  uint64_t row_bytes_ = 0;
  uint64_t flush_through_ = 0;
  int64_t flush_asked_ns_ = 0;
};

}  // namespace laggard::tree
