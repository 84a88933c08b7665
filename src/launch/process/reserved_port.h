// A TCP port that stays free for one role while it starts and restarts.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "net/node.h"
#include "recorder/library/descriptor.h"

namespace laggard::launch {

// Those that a firewall lets through. By default the system chooses.
struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;

  // Throws Error unless `text` is empty or like 7000-7099.
  static PortRange parse(const std::string& text);
  // The next in a circle.
  uint16_t after(uint16_t port) const { return port >= last ? first : port + 1; }
};

// It holds a socket that is bound but does not listen. Linux then gives the port to nobody who asks
// for a free one, yet lets the role listen on it, because both sockets set SO_REUSEADDR.
class ReservedPort {
 public:
  // It tries the range from `start` on, if that is given. Throws Error if none is free.
  explicit ReservedPort(const std::string& ip_address, PortRange range = {}, uint16_t start = 0);

  const net::Address& address() const { return address_; }
  uint16_t number() const { return number_; }

 private:
  // Not one of Asio's, whose context would be of no use in a fork that has closed its descriptors.
  std::unique_ptr<Descriptor> socket_;
  net::Address address_;
  uint16_t number_ = 0;
};

}  // namespace laggard::launch
