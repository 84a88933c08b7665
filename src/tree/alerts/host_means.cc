#include "tree/alerts/host_means.h"

#include <algorithm>
#include <unordered_map>

namespace laggard::tree {

bool HostMeans::follow(std::span<const HeardProcess> processes) {
  std::unordered_map<std::string_view, uint32_t> numbers;
  std::vector<uint32_t> host_of;
  host_of.reserve(processes.size());
  for (const std::string* last = nullptr; const HeardProcess& process : processes) {
    const std::string* name = process.host.get();
    host_of.push_back(
        name && name == last
            ? host_of.back()
            : numbers.emplace(name ? std::string_view(*name) : "", numbers.size()).first->second);
    last = name;
  }
  if (host_of == host_of_) return false;
  host_of_ = std::move(host_of);
  shares_.assign(numbers.size(), 0);
  for (const uint32_t host : host_of_) ++shares_[host];
  for (float& share : shares_) share = 1 / share;
  return true;
}

bool HostMeans::are_worth_comparing() const {
  constexpr size_t kLeastHosts = 8;
  return shares_.size() >= kLeastHosts && host_of_.size() >= 2 * shares_.size();
}

std::vector<float> HostMeans::means_of(std::span<const float> lines) const {
  const size_t ranks = host_of_.size(), hosts = shares_.size();
  std::vector<float> means(lines.size() / ranks * hosts);
  for (size_t line = 0; line < lines.size() / ranks; ++line) {
    for (size_t place = 0; place < ranks; ++place) {
      const uint32_t host = host_of_[place];
      means[line * hosts + host] += shares_[host] * lines[line * ranks + place];
    }
  }
  return means;
}

std::vector<uint32_t> HostMeans::places_on(const std::vector<uint32_t>& hosts) const {
  std::vector<uint32_t> places;
  for (uint32_t place = 0; place < host_of_.size(); ++place) {
    if (std::ranges::binary_search(hosts, host_of_[place])) places.push_back(place);
  }
  return places;
}

}  // namespace laggard::tree
