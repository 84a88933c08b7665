// The MPI calls that ranks made at each site since they began, with their bytes and partners. Any
// thread.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <optional>
#include <string>
#include <vector>

#include "query/trace.h"

namespace laggard::query {

// Of some ranks together.
struct SiteCalls {
  std::string name;  // That of its wait, if that is large enough to be a region.
  // It is a wait whose partners the program has stated. It has no calls or bytes of its own.
  bool is_stated = false;
  // Each is a lower bound, unless it is exact.
  uint64_t calls = 0;
  uint64_t bytes = 0;
  bool are_calls_exact = true;
  bool are_bytes_exact = true;
  uint32_t callers = 0;  // So many of the ranks called it, as far as is known.
  // All that any of them can wait for there, but for itself. Empty if they are not known.
  std::optional<std::vector<RankRange>> waited_for = std::vector<RankRange>{};
};

struct RankCalls {
  std::vector<SiteCalls> sites;  // The most bytes first, and then the most calls.
  // Of the ranks that were asked for: those of which nothing is known, and those that went on after
  // their calls were last saved.
  std::vector<RankRange> unknown;
  std::vector<RankRange> unfinished;
  bool lacks_sites = false;  // Small ones gave way.
  bool is_summed = false;    // Only sums over these ranks and others together had room.
};

// `ranks` must rise. Throws Error if what the trace stores of them is invalid.
RankCalls read_calls(const Trace& trace, const std::vector<RankRange>& ranks);

// A site's figures for people.
struct SiteText {
  std::string calls, bytes, bytes_each, waited_for;
};
SiteText text_of(const SiteCalls& site, uint32_t ranks);
// As `laggard calls --json` prints it.
nlohmann::ordered_json describe_site(const SiteCalls& site);
// A sentence for each thing that the answer lacks.
std::vector<std::string> limits_of(const RankCalls& calls);

}  // namespace laggard::query
