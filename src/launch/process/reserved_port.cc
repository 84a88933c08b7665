#include "launch/process/reserved_port.h"

#include <fcntl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/lexical_cast.hpp>
#include <regex>

#include "model/error.h"
#include "model/text.h"

namespace laggard::launch {

using boost::asio::ip::tcp;

// A host offers 19 at a time, and keeps those that its roles have had.
constexpr int kFewestPorts = 64;

struct ReservedPort::Socket {
  static boost::asio::io_context& context() {
    static boost::asio::io_context shared;
    return shared;
  }

  tcp::socket bound{context()};
};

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

ReservedPort::ReservedPort(const std::string& ip_address, PortRange range)
    : socket_(std::make_shared<Socket>()) {
  tcp::endpoint place(boost::asio::ip::make_address(ip_address), 0);
  tcp::socket& socket = socket_->bound;
  socket.open(place.protocol());
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  boost::system::error_code failure;
  for (uint32_t port = range.first; port <= range.last; ++port) {
    place.port(port);
    if (!socket.bind(place, failure)) break;
  }
  if (failure) throw Error("no port is free at {}: {}", ip_address, failure.message());
  // Only now, or it could have taken a port that another job has reserved.
  socket.set_option(tcp::socket::reuse_address(true));
  address_ = boost::lexical_cast<std::string>(socket.local_endpoint());
}

}  // namespace laggard::launch
