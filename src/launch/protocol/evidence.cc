#include "launch/protocol/evidence.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>
#include <cctype>

#include "launch/protocol/timing.h"

namespace laggard::launch {
namespace {

enum class Spelling { kAnyHosts, kName, kIpv4, kIpv6 };

Spelling spelling_of(const std::string& host) {
  boost::system::error_code is_name;
  const boost::asio::ip::address address = boost::asio::ip::make_address(host, is_name);
  if (is_name) return host.starts_with("localhost") ? Spelling::kAnyHosts : Spelling::kName;
  if (address.is_loopback() || address.is_unspecified()) return Spelling::kAnyHosts;
  return address.is_v4() ? Spelling::kIpv4 : Spelling::kIpv6;
}

bool precedes(const wire::RingSet& earlier, const wire::RingSet& later) {
  // A host that has fallen silent may have been lost, and replaced in the next attempt.
  const net::Time last_alive = net::Time(std::max(earlier.alive_ns(), earlier.grew_ns())) +
                               (earlier.running() ? kRingsAppear : 0s);
  return last_alive < net::Time(later.worker_started_ns());
}

}  // namespace

bool may_name_one_host(const std::string& one, const std::string& other) {
  if (one.size() > other.size()) return may_name_one_host(other, one);
  return boost::istarts_with(other, one) &&
         std::isalnum(static_cast<unsigned char>(other[one.size()])) == 0;
}

bool meet_at_different_hosts(const wire::RingSet& one, const wire::RingSet& other) {
  if (one.master().empty() || other.master().empty()) return false;
  const auto answers_to = [](const wire::RingSet& set, const std::string& name) {
    return std::ranges::any_of(
        set.master(), [&](const std::string& own) { return may_name_one_host(own, name); });
  };
  const Spelling spelling = spelling_of(one.master(0));
  return spelling != Spelling::kAnyHosts && spelling == spelling_of(other.master(0)) &&
         !answers_to(one, other.master(0)) && !answers_to(other, one.master(0));
}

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

bool are_of_different_launches(const wire::RingSet& one, const wire::RingSet& other) {
  const auto differ = [](const std::string& ones, const std::string& others) {
    return !ones.empty() && !others.empty() && ones != others;
  };
  return share_a_rank(one, other) || follow_each_other(one, other) ||
         differ(one.step(), other.step()) ||
         (differ(one.command(), other.command()) && meet_at_different_hosts(one, other));
}

}  // namespace laggard::launch
