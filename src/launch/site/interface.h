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

// All but loopback's. Throws Error on failure.
std::vector<std::string> addresses_of_this_host();
// None if the name is unknown. It may wait for a name server.
std::vector<std::string> addresses_of_name(const std::string& name);
// As "localhost" does, on whichever host.
bool means_own_host(const std::string& name_or_address);

// A wrong name costs no trace: it falls back on the usual interface, and then on loopback.
Listening listening_on(const std::string& interface);

}  // namespace laggard::launch
