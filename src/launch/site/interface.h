// The address at which other hosts can reach this one.
#pragma once

#include <string>
#include <vector>

namespace laggard::launch {

inline constexpr const char* kLoopback = "127.0.0.1";

struct Listening {
  std::string ip_address;
  std::string complaint;  // Why it is not on the interface that was asked for. Else empty.
};

// This host's name, and its addresses but loopback's. Throws Error on failure.
std::vector<std::string> names_of_this_host();

// A wrong name costs no trace: it falls back on the usual interface, and then on loopback.
Listening listening_on(const std::string& interface);

}  // namespace laggard::launch
