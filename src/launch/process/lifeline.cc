#include "launch/process/lifeline.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <boost/asio/ip/tcp.hpp>
#include <cstring>

#include "launch/process/console.h"
#include "net/cluster.h"

namespace laggard::launch {
namespace {

using boost::asio::ip::tcp;

// A reset that the network has lost is noticed so much later.
constexpr int kQuietSeconds = 10;

tcp::endpoint endpoint_of(const net::Address& address) {
  const auto [host, port] = net::split_address(address);
  return {boost::asio::ip::make_address(host), port};
}

int socket_for(const tcp::endpoint& place) {
  return socket(place.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
}

void set_option(const Descriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

}  // namespace

Lifeline::Lifeline(const net::Address& address) {
  if (address.empty()) return;
  const tcp::endpoint place = endpoint_of(address);
  const Descriptor& own = socket_.emplace(socket_for(place));
  set_option(own, SOL_SOCKET, SO_REUSEADDR, 1);  // Beside its ReservedPort,
  set_option(own, SOL_SOCKET, SO_REUSEPORT, 1);  // and beside the other holders.
  if (bind(own.get(), place.data(), place.size()) != 0 || listen(own.get(), SOMAXCONN) != 0)
    say("cannot listen at {}: {}", address, std::strerror(errno));
}

// Returns the error, if there is one at once.
int LifelineWatch::dial() {
  const tcp::endpoint place = endpoint_of(address_);
  const Descriptor& own = socket_.emplace(socket_for(place));
  set_option(own, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(own, IPPROTO_TCP, TCP_KEEPIDLE, kQuietSeconds);
  set_option(own, IPPROTO_TCP, TCP_KEEPINTVL, kQuietSeconds);
  return connect(own.get(), place.data(), place.size()) == 0 || errno == EINPROGRESS ? 0 : errno;
}

bool LifelineWatch::is_cut() {
  if (is_cut_) return true;
  int error = socket_ ? 0 : dial();
  pollfd news = {socket_->get(), POLLIN | POLLOUT, 0};
  if (error == 0 && poll(&news, 1, 0) <= 0) return false;
  socklen_t size = sizeof error;
  if (error == 0) getsockopt(socket_->get(), SOL_SOCKET, SO_ERROR, &error, &size);
  const bool is_connected = error == 0 && news.revents == POLLOUT;
  was_held_ |= is_connected || error == ECONNRESET;
  if (!is_connected) socket_.reset();
  return is_cut_ = was_held_ && error == ECONNREFUSED;
}

}  // namespace laggard::launch
