// Where a host or the convener listens for the other hosts.
#pragma once

#include <string>

#include "net/node.h"

namespace laggard::launch {

struct Listening {
  net::Address address;   // With port 0, which takes a free one.
  std::string complaint;  // Why it is not on the interface that was asked for. Else empty.
};

Listening listening_on_loopback();
// A wrong name costs no trace: it falls back on the usual interface, and then on loopback.
Listening listening_on(const std::string& interface);

}  // namespace laggard::launch
