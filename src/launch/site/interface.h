// The address at which other hosts can reach this one.
#pragma once

#include <string>

namespace laggard::launch {

inline constexpr const char* kLoopback = "127.0.0.1";

// The IP address of the named interface. Without a name: the one that this host's name stands for,
// or else that of the first interface other than loopback. Throws Error if there is none.
std::string address_of_interface(const std::string& name);

}  // namespace laggard::launch
