#include "launch/site/listening.h"

#include "launch/site/interface.h"
#include "model/error.h"

namespace laggard::launch {

Listening listening_on(const std::string& interface) {
  try {
    return {address_of_interface(interface), ""};
  } catch (const Error& error) {
    const std::string usual = interface.empty() ? kLoopback : listening_on("").ip_address;
    return {usual, fmt::format("{}; using {}", error.what(), usual)};
  }
}

}  // namespace laggard::launch
