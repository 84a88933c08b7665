#include "launch/site/interface.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <cstring>
#include <functional>
#include <memory>
#include <vector>

#include "model/error.h"
#include "model/sequences.h"

namespace laggard::launch {
namespace {

namespace ip = boost::asio::ip;

// IPv4 ones first.
std::vector<ip::address> own_addresses(const std::string& name) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) throw Error("cannot list the interfaces: {}", std::strerror(errno));
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list(first, freeifaddrs);
  std::vector<ip::address> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const bool wanted =
        name.empty() ? (entry->ifa_flags & IFF_LOOPBACK) == 0 : name == entry->ifa_name;
    if (!wanted || entry->ifa_addr == nullptr || (entry->ifa_flags & IFF_RUNNING) == 0) continue;
    const int family = entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    ip::tcp::endpoint place(family == AF_INET ? ip::tcp::v4() : ip::tcp::v6(), 0);
    std::memcpy(place.data(), entry->ifa_addr, place.size());
    if (family == AF_INET || !place.address().to_v6().is_link_local()) {
      addresses.push_back(place.address());
    }
  }
  std::stable_partition(addresses.begin(), addresses.end(), std::mem_fn(&ip::address::is_v4));
  return addresses;
}

// Without a name: the address that this host's name stands for, or else the first but loopback's.
std::string address_of_interface(const std::string& name) {
  const std::vector<ip::address> own = own_addresses(name);
  if (own.empty()) {
    throw Error("{} has no network interface {}that is up", ip::host_name(),
                name.empty() ? name : fmt::format("{} ", name));
  }
  for (const std::string& named : addresses_of_name(ip::host_name())) {
    if (std::ranges::count(own, ip::make_address(named)) > 0) return named;
  }
  return own.front().to_string();
}

}  // namespace

std::vector<std::string> addresses_of_this_host() {
  return mapped(own_addresses(""), [](const ip::address& address) { return address.to_string(); });
}

std::vector<std::string> addresses_of_name(const std::string& name) {
  boost::asio::io_context context;
  boost::system::error_code unknown_name;
  std::vector<std::string> addresses;
  for (const auto& entry : ip::tcp::resolver(context).resolve(name, "", unknown_name))
    addresses.push_back(entry.endpoint().address().to_string());
  return addresses;
}

bool means_own_host(const std::string& name_or_address) {
  boost::system::error_code is_name;
  const ip::address address = ip::make_address(name_or_address, is_name);
  return is_name ? name_or_address.starts_with("localhost")
                 : address.is_loopback() || address.is_unspecified();
}

Listening listening_on(const std::string& interface) {
  try {
    return {address_of_interface(interface), ""};
  } catch (const Error& error) {
    const std::string usual = interface.empty() ? kLoopback : listening_on("").ip_address;
    return {usual, fmt::format("{}; using {}", error.what(), usual)};
  }
}

}  // namespace laggard::launch
