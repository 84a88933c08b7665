// What the ledger remembers of hosts that have fallen silent, and what becomes of their ranks once
// a host is proven gone. docs/spec/tree-protocol.md explains the rule. Pure functions.
//
// Such a host may have gone on unheard between its last word and its end. The steps that it can
// have recorded in that time are *in doubt*, and are gaps. After them its ranks depart.
#pragma once

#include <vector>

#include "model/range.h"
#include "model/schedule.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// Somebody's word that a host is gone, as the root has received it.
struct Proof {
  wire::Gone gone;
  int64_t received_ns = 0;  // On the run's clock.
};

// What the root brings to a block about silent hosts.
struct SilenceOrder {
  Schedule schedule{};
  int64_t usual_step_ns = 0;      // Of the ranks that are heard. Zero if they do not tell.
  bool is_all_the_order = false;  // The record has no steps, and no other purpose.
  std::vector<Proof> proofs{};
  uint64_t recorded = 0;  // By the rank that is furthest on.
  // No more rows can be found of the hosts that are proven gone and hold up the next step.
  bool stops_waiting = false;
};

// What a census changes in the ledger.
struct SilenceNews {
  // A block ends where a doubt does. If it may have fewer steps than the census, all else here is
  // void.
  uint64_t steps = 0;
  google::protobuf::RepeatedPtrField<format::Silence> silences{};
  std::vector<RankRange> lost{};
  // A leaf that has moved does not know the lost rings, so the ledger's sum of rings cannot follow.
  bool opens_launch = false;
  bool is_worth_a_record = false;  // Even of no steps.

  void write_to(format::Ledger& ledger) const;
};

// For a census of the steps from `first_step` on. Ranks whose doubt ends with its last step are
// added to its departures.
SilenceNews follow_silences(const SilenceOrder& order, uint64_t first_step, uint32_t ranks,
                            const format::Ledger& ledger, wire::Census& census);

// For the run's last record: all that the roll has as lost depart, whatever is still in doubt.
void depart_at_the_end(const format::Ledger& ledger, uint64_t recorded, uint32_t ranks,
                       wire::Census& census);

// Those that are proven gone, and have not departed yet.
std::vector<RankRange> proven_ranks(const format::Ledger& ledger, uint32_t ranks);
// Those of `silence` that `gone` speaks of.
std::vector<RankRange> ranks_meant(const wire::Gone& gone, const format::Silence& silence,
                                   uint32_t ranks);

}  // namespace laggard::tree
