#include "launch/listening.h"

#include "launch/interface.h"
#include "model/error.h"

namespace laggard::launch {
namespace {

net::Address any_port_at(const std::string& ip_address) {
  const bool is_v6 = ip_address.find(':') != std::string::npos;
  return is_v6 ? fmt::format("[{}]:0", ip_address) : ip_address + ":0";
}

}  // namespace

Listening listening_on_loopback() { return {any_port_at(kLoopback), ""}; }

Listening listening_on(const std::string& interface) {
  try {
    return {any_port_at(address_of_interface(interface)), ""};
  } catch (const Error& error) {
    Listening usual = interface.empty() ? listening_on_loopback() : listening_on("");
    usual.complaint =
        fmt::format("{}; using {}", error.what(), usual.address.substr(0, usual.address.rfind(':')));
    return usual;
  }
}

}  // namespace laggard::launch
