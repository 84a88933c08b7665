#include "launch/process/reserved_port.h"

#include <sys/socket.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/lexical_cast.hpp>
#include <cstring>
#include <regex>

#include "model/error.h"
#include "model/text.h"

namespace laggard::launch {

using boost::asio::ip::tcp;

// A host offers up to 19 at a time, and a port that was used is not free for another minute.
constexpr int kFewestPorts = 64;

PortRange PortRange::parse(const std::string& text) {
  if (text.empty()) return {};
  static const std::regex form(R"(([1-9]\d{0,4})-([1-9]\d{0,4}))");
  std::smatch parts;
  if (std::regex_match(text, parts, form)) {
    const int first = std::stoi(parts[1]), last = std::stoi(parts[2]);
    if (last <= UINT16_MAX && last - first + 1 >= kFewestPorts) {
      return {static_cast<uint16_t>(first), static_cast<uint16_t>(last)};
    }
  }
  throw Error("{} is not a range of at least {} ports, such as 7000-7099", in_quotes(text),
              kFewestPorts);
}

ReservedPort::ReservedPort(const std::string& ip_address, PortRange range, uint16_t start) {
  if (start == 0) start = range.first;
  tcp::endpoint place(boost::asio::ip::make_address(ip_address), start);
  socket_ = std::make_unique<Descriptor>(
      socket(place.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int bound = socket_->get();
  if (bound < 0) throw Error("cannot make a socket: {}", std::strerror(errno));
  while (bind(bound, place.data(), place.size()) != 0) {
    place.port(range.after(place.port()));
    if (place.port() == start) {
      throw Error("no port is free at {}: {}", ip_address, std::strerror(errno));
    }
  }
  // Only now, or it could have taken a port that another job has reserved.
  const int on = 1;
  setsockopt(bound, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  auto size = static_cast<socklen_t>(place.size());
  getsockname(bound, place.data(), &size);
  number_ = place.port();
  address_ = boost::lexical_cast<std::string>(place);
}

}  // namespace laggard::launch
