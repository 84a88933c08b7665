// What a trace's records store of the ranks' calls and partners. Any thread.
#pragma once

#include <functional>
#include <vector>

#include "format/traffic.pb.h"
#include "query/trace.h"

namespace laggard::query {

// With every list as long as it should be, and every rank within the run.
struct CallTable {
  format::CallTable stored;
  std::vector<uint32_t> ranks;
  // For each of them: it was asked for, and no later table stands in for this one.
  std::vector<bool> is_wanted;
  bool is_final = false;

  size_t entries() const { return stored.is_summed() ? 1 : ranks.size(); }
  // Null for a rank without calls there.
  const format::Partners* partners_of(const format::CallTable::Site& site, int entry) const {
    const uint32_t number = site.codes(entry) / 4;
    return number == 0 ? nullptr : &stored.partners(static_cast<int>(number - 1));
  }
};

// Visits the latest table of each of `ranks`, one at a time. Throws Error if one is invalid.
void for_each_call_table(const Trace& trace, std::vector<RankRange> ranks,
                         const std::function<void(const CallTable&)>& visit);

// From that step on, the rank's wait is for those partners.
struct Statement {
  std::string_view region;
  uint32_t rank = 0;
  uint64_t step = 0;
  uint64_t serial = 0;
  format::Partners partners;
};

// Visits each change that the trace has stored, in the order of the records. Throws Error if a
// table is invalid.
void for_each_statement(const Trace& trace, const std::function<void(const Statement&)>& visit);

// Turns what a rank has stored of its partners into ranks. One thread at a time.
class PartnerLists {
 public:
  explicit PartnerLists(const Trace& trace) : trace_(trace) {}

  // Those of any of `some`, which all stored `partners`. A rank is never its own partner. Empty if
  // they are not known.
  std::optional<std::vector<RankRange>> of(const format::Partners& partners,
                                           const std::vector<uint32_t>& some);

 private:
  using TeamKey = std::tuple<uint32_t, uint32_t, uint32_t>;

  void find_members();

  const Trace& trace_;
  std::map<TeamKey, std::vector<RankRange>> members_;  // Empty until a team is asked for.
};

}  // namespace laggard::query
