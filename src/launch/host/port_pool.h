// The ports that a host holds for its launches' roles. One thread.
#pragma once

#include <deque>
#include <map>

#include "launch/process/reserved_port.h"

namespace laggard::launch {

class PortPool {
 public:
  explicit PortPool(PortRange range) : range_(range) {}

  // One that no launch uses. Throws Error if there is none.
  net::Address reserve(const std::string& ip_address);
  // It may be another host's, or one that was reserved before this process took over.
  void note_use(const net::Address& address, uint32_t launch) { users_[address] = launch; }
  void release(uint32_t launch, net::Time now);
  // Ports of a range rest for a minute before they are free. Meanwhile they may be reserved again.
  void tend(net::Time now);

 private:
  struct Resting {
    net::Address address;
    net::Time until;
  };

  net::Address reserve_fresh(const std::string& ip_address);

  std::deque<Resting> resting_;  // The oldest first.
  const PortRange range_;
  // It goes round the range, so that a port rests for as long as it can. A role on a host that was
  // cut off may still call there.
  uint16_t next_ = range_.first;
  std::map<net::Address, ReservedPort> held_;
  std::map<net::Address, uint32_t> users_;
};

}  // namespace laggard::launch
