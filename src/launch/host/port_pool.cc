#include "launch/host/port_pool.h"

#include <utility>

#include "model/error.h"

namespace laggard::launch {

net::Address PortPool::reserve(const std::string& ip_address) {
  try {
    return reserve_fresh(ip_address);
  } catch (const Error&) {
    if (resting_.empty()) throw;
  }
  net::Address address = std::move(resting_.front().address);
  resting_.pop_front();
  return address;
}

net::Address PortPool::reserve_fresh(const std::string& ip_address) {
  for (;;) {
    ReservedPort port(ip_address, range_, next_);
    next_ = range_.after(port.number());
    net::Address address = port.address();
    held_.emplace(address, std::move(port));
    if (!users_.contains(address)) return address;
  }
}

void PortPool::release(uint32_t launch, net::Time now) {
  // As long as the kernel remembers a closed connection, which keeps anyone else from the port.
  constexpr std::chrono::seconds kRest(60);
  std::erase_if(users_, [&](const auto& use) {
    if (use.second == launch && held_.contains(use.first))
      resting_.push_back({use.first, range_.first == 0 ? now : now + kRest});
    return use.second == launch;
  });
  tend(now);
}

void PortPool::tend(net::Time now) {
  constexpr size_t kMostResting = 64;  // Each holds a descriptor.
  for (; !resting_.empty() && (resting_.front().until <= now || resting_.size() > kMostResting);
       resting_.pop_front()) {
    held_.erase(resting_.front().address);
  }
}

}  // namespace laggard::launch
