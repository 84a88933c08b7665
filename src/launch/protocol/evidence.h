// What shows that two hosts' ring sets are of different launches, though their launcher gives both
// the same name and size. One thread.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "launch/launch.pb.h"

namespace laggard::launch {

// As far as their lowest and highest ranks tell.
bool share_a_rank(const wire::RingSet& one, const wire::RingSet& other);
// One's processes had all ended before the launcher began to start the other's.
bool follow_each_other(const wire::RingSet& one, const wire::RingSet& other);

// As a ring set's `master_host`, if several hosts each take the master for themselves.
inline constexpr char kSeveralHosts[] = "several";

// Which of the job's hosts is the master of a ring set. A host can have unrelated names and
// addresses, and each process may use another.
class Masters {
 public:
  // The addresses of a name. Absent while the answer is awaited.
  using LookUp = std::function<std::optional<std::vector<std::string>>(const std::string& name)>;

  explicit Masters(LookUp look_up) : look_up_(std::move(look_up)) {}

  void add_alias(const std::string& host, const std::string& name_or_address);
  // What the set's own host makes of its master. That counts where this host finds none.
  void hear(const wire::RingSet& set);
  // Whether the next function would answer without a look-up that it needs. It starts that.
  bool awaits_look_up(const wire::RingSet& one, const wire::RingSet& other) const;
  // Where either master is no known host, the spellings must differ, and so must Slurm's steps or
  // the commands.
  bool differ(const wire::RingSet& one, const wire::RingSet& other) const;

 private:
  std::string host_called(const std::string& alias) const;
  std::set<std::string> hosts_at(const std::vector<std::string>& addresses) const;
  // Empty if it is no one host, and absent while that is being looked up.
  std::optional<std::string> host_of(const std::string& master) const;

  LookUp look_up_;
  std::map<std::string, std::string> hosts_;  // By alias. Empty for one that several hosts have.
  // The addresses of each master, as its ranks' hosts have them. Absent while they are awaited.
  std::map<std::string, std::optional<std::vector<std::string>>> heard_;
  // The `master_host` of each. A coordinator that has restarted knows few addresses otherwise.
  std::map<std::string, std::string> claimed_;
};

bool are_of_different_launches(const wire::RingSet& one, const wire::RingSet& other,
                               const Masters& masters);

}  // namespace laggard::launch
