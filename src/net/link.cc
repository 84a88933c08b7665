#include "net/link.h"

#include <netinet/tcp.h>

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "model/error.h"
#include "net/cluster.h"

namespace laggard::net {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using namespace std::chrono_literals;

constexpr Time kOpeningLimit = 5s;
constexpr size_t kMaxQueuedFrames = 4096;
constexpr size_t kMaxQueuedBytes = 2 * kMaxMessageBytes;
// Roles that start together dial each other before all of them listen.
constexpr int kQuickRedials = 6;
constexpr Time kFirstRedialDelay = 2ms;

void tune(asio::ip::tcp::socket& socket) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(socket.native_handle(), level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // Without this, TCP's back-off would keep a link silent for minutes after a partition heals.
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, 5000);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 30);
}

}  // namespace

template <typename Next>
auto Link::then(Next next) {
  return [self = shared_from_this(), next](const error_code& error, auto&&...) {
    if (error) return self->fail(error.message());
    if (!self->broken_) next();
  };
}

Link::Link(Owner& owner, Address peer, asio::ip::tcp::socket socket, Tls& tls)
    : owner_(owner),
      peer_(std::move(peer)),
      stream_(std::move(socket), tls.context()),
      resolver_(stream_.get_executor()),
      timer_(stream_.get_executor()) {}

void Link::dial(Time delay) {
  if (delay > Time::zero() && quick_redials_ == 0) quick_redials_ = kQuickRedials;
  timer_.expires_after(delay);
  timer_.async_wait(then([this] { connect(); }));
}

void Link::accept() {
  limit_opening_time();
  handshake(asio::ssl::stream_base::server);
}

void Link::connect() {
  HostAndPort place;
  try {
    place = split_address(peer_);
  } catch (const Error& error) {
    return fail(error.what());
  }
  limit_opening_time();
  const auto connected = [this, self = shared_from_this()](const error_code& error, const auto&) {
    if (broken_) return;
    if (error == asio::error::connection_refused && quick_redials_ < kQuickRedials) {
      return dial(kFirstRedialDelay * (1 << quick_redials_++));
    }
    if (error) return fail(error.message());
    // No authority is trusted, so a server that offers a certificate instead of the key is refused.
    stream_.set_verify_mode(asio::ssl::verify_peer);
    handshake(asio::ssl::stream_base::client);
  };
  // The resolver would start a thread even for an address that is a number.
  error_code is_a_name;
  const asio::ip::address number = asio::ip::make_address(place.host, is_a_name);
  if (!is_a_name) {
    return asio::async_connect(stream_.lowest_layer(),
                               std::array{asio::ip::tcp::endpoint(number, place.port)}, connected);
  }
  resolver_.async_resolve(place.host, std::to_string(place.port),
                          asio::ip::resolver_base::numeric_service,
                          [this, connected](const error_code& error, const auto& endpoints) {
                            if (error || broken_) return fail(error.message());
                            asio::async_connect(stream_.lowest_layer(), endpoints, connected);
                          });
}

void Link::limit_opening_time() {
  timer_.expires_after(kOpeningLimit);
  timer_.async_wait([self = shared_from_this()](const error_code& cancelled) {
    if (!cancelled && !self->open_) self->fail("no answer");
  });
}

void Link::handshake(asio::ssl::stream_base::handshake_type side) {
  tune(stream_.next_layer());
  stream_.async_handshake(side, [this, self = shared_from_this()](const error_code& error) {
    if (error.category() == asio::error::get_ssl_category()) {
      return fail("it does not share this secret");
    }
    if (error || broken_) return fail(error.message());
    open_ = true;
    timer_.cancel();
    read_header();
    if (!queue_.empty()) write_next();
  });
}

void Link::read_header() {
  asio::async_read(stream_, asio::buffer(&incoming_header_, sizeof incoming_header_),
                   then([this] { read_message(); }));
}

void Link::read_message() {
  const size_t bytes = incoming_header_.bytes;
  if (bytes > kMaxMessageBytes) return fail("it sent a message over the size limit");
  incoming_ = std::make_unique_for_overwrite<char[]>(bytes);
  asio::async_read(stream_, asio::buffer(incoming_.get(), bytes), then([this, bytes] {
                     const auto message = std::move(incoming_);
                     owner_.on_frame(peer_, incoming_header_.channel, {message.get(), bytes});
                     read_header();
                   }));
}

void Link::send(Channel channel, Bytes message) {
  const size_t bytes = message->size();
  if (bytes > kMaxMessageBytes || queue_.size() >= kMaxQueuedFrames ||
      queued_bytes_ + bytes > kMaxQueuedBytes) {
    return;
  }
  queued_bytes_ += bytes;
  queue_.push_back({{static_cast<uint32_t>(bytes), channel}, std::move(message)});
  if (open_ && queue_.size() == 1) write_next();
}

void Link::write_next() {
  const Outgoing& frame = queue_.front();
  const std::array<asio::const_buffer, 2> parts = {asio::buffer(&frame.header, sizeof frame.header),
                                                   asio::buffer(*frame.message)};
  asio::async_write(stream_, parts, then([this] {
                      queued_bytes_ -= queue_.front().message->size();
                      queue_.pop_front();
                      if (!queue_.empty()) write_next();
                    }));
}

void Link::fail(const std::string& why) {
  if (std::exchange(broken_, true)) return;
  error_code ignored;
  stream_.lowest_layer().close(ignored);
  timer_.cancel();
  owner_.on_broken(peer_, why);
}

}  // namespace laggard::net
