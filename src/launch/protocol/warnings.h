// Tells the user, once each, when the tracing of a launch degrades and when it recovers. One
// thread.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "launch/protocol/supervisor.h"

namespace laggard::launch {

class Warnings {
 public:
  // The sentences that are due. `advice` goes with one about ranks that cannot be heard.
  std::vector<std::string> review(const Supervisor& supervisor, const std::string& advice,
                                  net::Time now);

 private:
  struct Trouble {
    std::string begins;
    std::string ends;
  };
  struct Spell {
    net::Time since{};
    std::optional<std::string> ends;  // Once the user has heard of it.
  };

  static std::map<std::string, Trouble> troubles(const Supervisor& supervisor,
                                                 const std::string& advice);
  void add_moves(const wire::Launch& launch, std::vector<std::string>& due);
  void add_gap(const Prober& prober, std::vector<std::string>& due);

  std::map<std::string, Spell> spells_;  // By what they are about.
  std::map<uint32_t, uint64_t> generations_;
  std::set<int> causes_of_gaps_;
  bool told_of_abandoning_ = false;
};

}  // namespace laggard::launch
