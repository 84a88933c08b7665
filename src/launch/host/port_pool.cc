#include "launch/host/port_pool.h"

#include <utility>

namespace laggard::launch {

net::Address PortPool::reserve(const std::string& ip_address) {
  for (;;) {
    ReservedPort port(ip_address, range_, next_);
    next_ = range_.after(port.number());
    net::Address address = port.address();
    held_.emplace(address, std::move(port));
    if (!users_.contains(address)) return address;
  }
}

void PortPool::release(uint32_t launch) {
  std::erase_if(users_, [&](const auto& use) {
    if (use.second == launch) held_.erase(use.first);
    return use.second == launch;
  });
}

}  // namespace laggard::launch
