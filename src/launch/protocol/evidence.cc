#include "launch/protocol/evidence.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "launch/protocol/timing.h"
#include "launch/site/interface.h"

namespace laggard::launch {
namespace {

bool are_known_to_differ(const std::string& one, const std::string& other) {
  return !one.empty() && !other.empty() && one != other;
}

bool precedes(const wire::RingSet& earlier, const wire::RingSet& later) {
  // A host that has fallen silent may have been lost, and replaced in the next attempt.
  const net::Time last_alive = net::Time(std::max(earlier.alive_ns(), earlier.grew_ns())) +
                               (earlier.running() ? kRingsAppear : 0s);
  return last_alive < net::Time(later.worker_started_ns());
}

}  // namespace

bool share_a_rank(const wire::RingSet& one, const wire::RingSet& other) {
  const auto last_of = [](const wire::RankSpan& span) { return span.first() + span.count() - 1; };
  const auto is_others = [&](uint32_t rank) {
    return rank == other.span().first() || rank == last_of(other.span());
  };
  return one.span().count() > 0 && other.span().count() > 0 &&
         (is_others(one.span().first()) || is_others(last_of(one.span())));
}

bool follow_each_other(const wire::RingSet& one, const wire::RingSet& other) {
  return one.has_worker_started_ns() && other.has_worker_started_ns() &&
         (precedes(one, other) || precedes(other, one));
}

void Masters::add_alias(const std::string& host, const std::string& name_or_address) {
  std::string& owner = hosts_.emplace(boost::to_lower_copy(name_or_address), host).first->second;
  if (owner != host) owner.clear();
}

std::string Masters::host_called(const std::string& alias) const {
  const auto found = hosts_.find(boost::to_lower_copy(alias));
  return found != hosts_.end() ? found->second : "";
}

void Masters::hear(const wire::RingSet& set) {
  if (set.master().empty()) return;
  if (!set.master_host().empty()) {
    std::string& host = claimed_.emplace(set.master(), set.master_host()).first->second;
    if (host != set.master_host()) host = std::string(kSeveralHosts);
  }
  std::optional<std::vector<std::string>>& addresses = heard_[set.master()];
  if (!addresses && set.awaits_master_addresses() && set.master_addresses().empty()) return;
  if (!addresses) addresses.emplace();
  for (const std::string& address : set.master_addresses()) {
    if (std::ranges::count(*addresses, address) == 0) addresses->push_back(address);
  }
}

std::set<std::string> Masters::hosts_at(const std::vector<std::string>& addresses) const {
  std::set<std::string> hosts;
  for (const std::string& address : addresses) hosts.insert(host_called(address));
  hosts.erase("");
  return hosts;
}

std::optional<std::string> Masters::host_of(const std::string& master) const {
  if (std::string host = host_called(master); !host.empty()) return host;
  const std::optional<std::vector<std::string>> addresses = look_up_(master);
  if (!addresses) return std::nullopt;
  std::set<std::string> hosts = hosts_at(*addresses);
  // A host's own name may stand for a loopback address there.
  if (std::string host = host_called(master.substr(0, master.find('.')));
      hosts.empty() && !host.empty()) {
    return host;
  }
  if (const auto heard = heard_.find(master); hosts.empty() && heard != heard_.end()) {
    if (!heard->second) return std::nullopt;
    hosts = hosts_at(*heard->second);
  }
  if (const auto claimed = claimed_.find(master);
      hosts.empty() && claimed != claimed_.end() && claimed->second != kSeveralHosts) {
    const std::string host = host_called(claimed->second);
    return host.empty() ? claimed->second : host;
  }
  return hosts.size() == 1 ? *hosts.begin() : "";
}

bool Masters::awaits_look_up(const wire::RingSet& one, const wire::RingSet& other) const {
  return are_known_to_differ(one.master(), other.master()) &&
         !(host_of(one.master()) && host_of(other.master()));
}

bool Masters::differ(const wire::RingSet& one, const wire::RingSet& other) const {
  if (!are_known_to_differ(one.master(), other.master())) return false;
  const std::string ones = host_of(one.master()).value_or("");
  const std::string others = host_of(other.master()).value_or("");
  if (!ones.empty() && !others.empty()) return ones != others;
  return !means_own_host(one.master()) && !means_own_host(other.master()) &&
         (are_known_to_differ(one.step(), other.step()) ||
          are_known_to_differ(one.command(), other.command()));
}

bool are_of_different_launches(const wire::RingSet& one, const wire::RingSet& other,
                               const Masters& masters) {
  return share_a_rank(one, other) || follow_each_other(one, other) || masters.differ(one, other);
}

}  // namespace laggard::launch
