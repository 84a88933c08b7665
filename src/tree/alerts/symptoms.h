// How a parent joins its children's symptoms. But for a few bytes from each tile, what comes out is
// no larger for more ranks, and so neither is the root's work. Pure functions.
#pragma once

#include <string_view>
#include <vector>

#include "model/range.h"
#include "tree/wire/alerts.pb.h"

namespace laggard::tree {

// So many slowdowns can be open at once.
inline constexpr int kMostSlowdowns = 4;

// Takes ranks in rising order.
class PartyBuilder {
 public:
  // `host` must outlive it.
  void add(uint32_t rank, std::string_view host);
  wire::Party party() const;

 private:
  std::vector<RankRange> ranks_;
  std::string_view host_;
};

// Empty if the list is malformed.
std::vector<RankRange> ranks_of(const wire::Party& party);
void join_party(wire::Party& into, const wire::Party& other);

// Keeps the stays that tell the most, and joins the others by their state.
void shorten_stays(wire::Symptoms& symptoms);
void join_symptoms(wire::Symptoms& into, const wire::Symptoms& other);

}  // namespace laggard::tree
