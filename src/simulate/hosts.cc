#include "simulate/hosts.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/error.h"
#include "simulate/random.h"

namespace laggard::simulate {

HostLayout::HostLayout(uint32_t ranks, uint32_t hosts, bool uneven) {
  if (hosts == 0 || hosts > ranks) throw Error("{} ranks cannot fill {} hosts", ranks, hosts);
  const Draws sizes(hosts);
  std::vector<uint64_t> weight_before = {0};
  for (uint32_t host = 0; host < hosts; ++host) {
    weight_before.push_back(weight_before.back() + (uneven ? 1U << sizes.below(host, 5) : 1));
  }
  for (uint32_t host = 0; host <= hosts; ++host) {
    starts_.push_back(host + (ranks - hosts) * weight_before[host] / weight_before.back());
  }
}

uint32_t HostLayout::usual_count(uint32_t ranks) {
  return std::max(std::min((ranks + 31) / 32, 64U), (ranks + 8191) / 8192);
}

RankRange HostLayout::ranks_of(uint32_t host) const {
  return {starts_[host], starts_[host + 1] - starts_[host]};
}

query::Hosts HostLayout::named() const {
  query::Hosts hosts;
  for (uint32_t host = 0; host < count(); ++host) {
    hosts.names.push_back(fmt::format("sim{:0{}}", host, fmt::formatted_size("{}", count() - 1)));
    hosts.of_rank.resize(starts_[host + 1], host);
  }
  return hosts;
}

}  // namespace laggard::simulate
