// Chooses a run's groups. Each block sorts the ranks that lived in it, and the run's groups are
// those that held for the most time of all ranks together: ranks may all do one job while they
// start up, and the last few may do odd ones. One thread at a time. Copies are independent.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "format/trace.pb.h"
#include "query/groups.h"

namespace laggard::query {

class Groupings {
 public:
  explicit Groupings(uint32_t ranks);

  // Takes a block that saves steps of that length. Its groups say nothing of the `absent` ranks.
  void take(const format::Manifest& manifest, double saved_ns,
            const std::vector<RankRange>& absent);

  const Groups& chosen() const { return *chosen_; }
  // Changes whenever those do.
  uint32_t digest() const { return chosen_digest_; }

 private:
  using SharedGroups = std::shared_ptr<const Groups>;
  struct Grouping {
    SharedGroups groups;  // Of all ranks. Null if the record that named them is lost.
    double rank_ns = 0;
  };
  // Ranks that have ended, and the groups in force then.
  struct Parting {
    std::vector<RankRange> ranks;
    SharedGroups groups;
  };

  std::optional<uint32_t> find_or_add(uint32_t digest, const std::vector<RankRange>& present);
  Groups completed(const Groups& stored, const std::vector<RankRange>& present) const;

  uint32_t ranks_;
  std::map<uint32_t, SharedGroups> stored_;  // By the ledger's digest.
  std::map<uint32_t, Grouping> groupings_;   // By that too, unless ranks were absent.
  std::optional<uint32_t> last_digest_;      // Of the last block whose groups are known,
  uint32_t in_force_ = 0;                    // and its key among the groupings.
  std::vector<RankRange> absent_;
  std::vector<Parting> partings_;
  SharedGroups chosen_;
  uint32_t chosen_digest_ = 0;
  double chosen_rank_ns_ = 0;
};

}  // namespace laggard::query
