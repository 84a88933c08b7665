// Turns what single processes say of their calls and partners into the tables that a record stores.
// One thread at a time.
#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "format/traffic.pb.h"
#include "model/range.h"

namespace laggard::format {

class CallTableMaker {
 public:
  // Ranks must rise.
  void add(uint32_t rank, const OwnTraffic& own);
  // Adds nothing if there is no rank.
  void offer(bool is_final, TrafficOffers& offers) const;

 private:
  struct Entry {
    uint64_t calls = 0;
    uint64_t bytes = 0;
    size_t partners = 0;  // A place in `partners_`.
    uint32_t lacks = 0;   // As in a code.

    void add(const Entry& more);
  };
  struct Site {
    bool is_region = false;
    std::vector<Entry> entries;  // By place in `ranks_`. It may end early.
    Entry sum;
  };

  bool is_small(const Site& site) const;
  CallTable table(bool has_small, bool is_summed) const;

  std::vector<laggard::RankRange> ranks_;
  std::map<std::pair<std::string, bool>, Site> sites_;  // By name, and whether it is stated.
  Entry all_;
  std::vector<Partners> partners_;
  std::unordered_map<std::string, size_t> places_;
};

class StatementTableMaker {
 public:
  // Takes the changes in those steps. A wait's first partners are no change, and come with the
  // second: the table of calls has them for as long as they hold.
  void add(uint32_t rank, const OwnTraffic& own, StepRange steps);
  void offer(TrafficOffers& offers) const;

 private:
  struct Entry {
    uint32_t rank = 0;
    OwnTraffic::Statement statement;
  };

  std::map<std::string, std::vector<Entry>> entries_;  // By region.
};

}  // namespace laggard::format
